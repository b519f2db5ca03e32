/* A task is work on buffers that needs no interpreter, so any thread can do it. tasks.py is the way in. */
#include <pthread.h>
#include <stdatomic.h>

#define TASK_NAME "headrace.task"

typedef struct Task {
    void (*work)(struct Task *);
    int code;       /* a socket, or a kernel */
    double number;  /* what else the work needs to know */
    uint64_t hash;  /* the result, unless there is an errno in `error` */
    int error;
    atomic_int is_stopped;
    pthread_mutex_t touching; /* held while the socket is used, which then never blocks */
    struct Task *next;
    PyObject *capsule, *done; /* owned by the crew that has it */
    Py_ssize_t count;
    Py_buffer views[];
} Task;

static void free_task(Task *task) {
    while (task->count) PyBuffer_Release(task->views + --task->count);
    PyMem_Free(task);
}

static void end_capsule(PyObject *capsule) { free_task(PyCapsule_GetPointer(capsule, TASK_NAME)); }

/* It holds the tuple's buffers for as long as its capsule lives. The last of them may be written to. */
static Task *new_task(void (*work)(Task *), PyObject *buffers, int writes, int code, double number) {
    Py_ssize_t count = PyTuple_GET_SIZE(buffers);
    if (!count) return (Task *)PyErr_Format(PyExc_ValueError, "a task needs a buffer");
    Task *task = PyMem_Malloc(sizeof(Task) + (size_t)count * sizeof(Py_buffer));
    if (!task) return (Task *)PyErr_NoMemory();
    *task = (Task){.work = work, .code = code, .number = number, .touching = PTHREAD_MUTEX_INITIALIZER};
    for (; task->count < count; task->count++) {
        int flags = writes && task->count == count - 1 ? PyBUF_WRITABLE : PyBUF_SIMPLE;
        if (PyObject_GetBuffer(PyTuple_GET_ITEM(buffers, task->count), task->views + task->count, flags)) break;
    }
    if (task->count == count && (task->capsule = PyCapsule_New(task, TASK_NAME, end_capsule))) return task;
    free_task(task);
    return NULL;
}

static PyObject *capsule_if(int is_sound, Task *task) {
    if (is_sound) return task->capsule;
    Py_DECREF(task->capsule);
    return PyErr_Format(PyExc_ValueError, "a buffer has the wrong length");
}
