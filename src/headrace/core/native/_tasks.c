/* Tasks that hash, send and receive, and crews of threads that do tasks. None takes the interpreter lock.
 *
 * tasks.py is the way in, and says why. _sums.c makes tasks too.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include "_task.h"
#include "_xxh3.h"

enum { PART_BYTES = 256 << 10, LOOK_UP_MS = 500, PARTING_MS = 100 };

/* The tasks. */

AVX2 static void hash(Task *task) {
    __m256i sums[2];
    size_t size = (size_t)task->views->len;
    begin_hash(sums);
    task->hash = end_hash(sums, task->views->buf, size, size);
}

/* Makes a call on the socket, which does not block, as soon as that moves bytes. `count` is 0 if the task has
 * failed. Once the task is stopped, its socket's number may be another's, so no wait is for ever. */
#define WHEN_READY(event, count, call)                                                         \
    for (count = 0; !task->error; count = 0) {                                                 \
        pthread_mutex_lock(&task->touching);                                                   \
        count = task->is_stopped ? 0 : call;                                                   \
        int error = count < 0 ? errno : ECONNRESET;                                            \
        pthread_mutex_unlock(&task->touching);                                                 \
        if (count > 0) break;                                                                  \
        if (error == EAGAIN) poll(&(struct pollfd){task->code, event, 0}, 1, LOOK_UP_MS);      \
        else if (error != EINTR) task->error = error;                                          \
    }

/* Fills the buffer from byte `number` on, and hashes each part while it is in the cache. */
AVX2 static void receive(Task *task) {
    char *bytes = task->views->buf;
    Py_ssize_t size = task->views->len, filled = (Py_ssize_t)task->number, hashed = 0, count;
    __m256i sums[2];
    begin_hash(sums);
    for (; filled < size && !task->error; filled += count) {
        Py_ssize_t blocks = Py_MAX(0, filled - hashed - STRIPE) / BLOCK * BLOCK;
        add_blocks(sums, bytes + hashed, (size_t)blocks);
        hashed += blocks;
        WHEN_READY(POLLIN, count, recv(task->code, bytes + filled, (size_t)Py_MIN(size - filled, PART_BYTES), 0))
    }
    if (!task->error) task->hash = end_hash(sums, bytes + hashed, (size_t)(size - hashed), (size_t)size);
}

/* Hands the pages themselves to the socket, and returns how many bytes. A sandbox may refuse any of these calls,
 * and a user's pipes have a quota. The caller copies the rest, and so finds out if it was the socket that failed. */
static Py_ssize_t lend_pages(Task *task, char *bytes, Py_ssize_t size) {
    int ends[2];
    if (task->error || pipe2(ends, O_CLOEXEC)) return 0;
    Py_ssize_t sent = 0, piped = 0, count = fcntl(ends[1], F_SETPIPE_SZ, PART_BYTES);
    while (count > 0 && sent < size) {
        if (piped == sent) {
            piped += count = vmsplice(ends[1], &(struct iovec){bytes + sent, (size_t)(size - sent)}, 1, 0);
        } else {
            unsigned more = piped < size ? SPLICE_F_MORE : 0;
            WHEN_READY(POLLOUT, count, splice(ends[0], NULL, task->code, NULL, (size_t)(piped - sent), more))
            sent += count;
        }
    }
    close(ends[0]), close(ends[1]);
    task->error = 0;
    return sent;
}

/* The last buffer is lent if `number` says so. */
static void send_all(Task *task) {
    for (Py_ssize_t n = 0, count; n < task->count; n++) {
        char *bytes = task->views[n].buf;
        int is_last = n == task->count - 1, flags = MSG_NOSIGNAL | (is_last ? 0 : MSG_MORE);
        Py_ssize_t size = task->views[n].len, sent = is_last && task->number ? lend_pages(task, bytes, size) : 0;
        for (; sent < size && !task->error; sent += count)
            WHEN_READY(POLLOUT, count, send(task->code, bytes + sent, (size_t)Py_MIN(size - sent, 4 * PART_BYTES), flags))
    }
}

/* hashing((buffer,)), receiving((buffer,), fd, bytes filled) and sending(buffers, fd, whether to lend). */
static PyObject *make(PyObject *arguments, void (*work)(Task *)) {
    PyObject *buffers;
    int fd = -1;
    double number = 0;
    if (!PyArg_ParseTuple(arguments, "O!|id", &PyTuple_Type, &buffers, &fd, &number)) return NULL;
    Task *task = new_task(work, buffers, work == receive, fd, number);
    if (!task) return NULL;
    Py_ssize_t size = task->views->len;
    return capsule_if(work == send_all || (task->count == 1 && size >= LEAST_BYTES && 0 <= number && number <= size), task);
}
static PyObject *hashing(PyObject *module, PyObject *arguments) { return make(arguments, hash); }
static PyObject *receiving(PyObject *module, PyObject *arguments) { return make(arguments, receive); }
static PyObject *sending(PyObject *module, PyObject *arguments) { return make(arguments, send_all); }

static PyObject *result_of(Task *task) {
    if (task->error) return PyObject_CallFunction(PyExc_OSError, "is", task->error, strerror(task->error));
    return PyLong_FromUnsignedLongLong(task->hash);
}

/* run(task) does it on the caller's thread. It returns the hash, or an OSError. */
static PyObject *run(PyObject *module, PyObject *capsule) {
    Task *task = PyCapsule_GetPointer(capsule, TASK_NAME);
    if (!task) return NULL;
    Py_BEGIN_ALLOW_THREADS
    task->work(task);
    Py_END_ALLOW_THREADS
    return result_of(task);
}

/* Once stop(task) has returned, it uses its socket no more. */
static PyObject *stop(PyObject *module, PyObject *capsule) {
    Task *task = PyCapsule_GetPointer(capsule, TASK_NAME);
    if (!task) return NULL;
    task->is_stopped = 1;
    pthread_mutex_lock(&task->touching), pthread_mutex_unlock(&task->touching);
    Py_RETURN_NONE;
}

/* Crews. */

#define CREW_NAME "headrace.crew"

typedef struct {
    Task *first, *last;
    int count;
} Queue;

typedef struct {
    pthread_mutex_t lock;
    pthread_cond_t changed;
    Queue waiting, finished;
    int bell, threads, idle, most_threads, is_dismissed;
} Crew;

static void append(Queue *queue, Task *task) {
    task->next = NULL;
    *(queue->count++ ? &queue->last->next : &queue->first) = task;
    queue->last = task;
}

static Task *pop(Queue *queue) {
    Task *task = queue->count ? queue->first : NULL;
    if (task) queue->first = task->next, queue->count--;
    return task;
}

/* The last to leave a crew that has been dismissed frees it. */
static void unlock_and_leave(Crew *crew) {
    int is_last = !crew->threads;
    pthread_mutex_unlock(&crew->lock);
    if (is_last) close(crew->bell), free(crew);
}

static void *serve(void *argument) {
    Crew *crew = argument;
    pthread_mutex_lock(&crew->lock);
    while (!crew->is_dismissed) {
        Task *task = pop(&crew->waiting);
        if (!task) {
            pthread_cond_wait(&crew->changed, &crew->lock);
            continue;
        }
        crew->idle--;
        pthread_mutex_unlock(&crew->lock);
        task->work(task);
        pthread_mutex_lock(&crew->lock);
        append(&crew->finished, task);
        crew->idle++;
        if (crew->finished.count == 1) {
            pthread_mutex_unlock(&crew->lock);
            eventfd_write(crew->bell, 1);
            pthread_mutex_lock(&crew->lock);
        }
    }
    crew->threads--;
    unlock_and_leave(crew);
    return NULL;
}

static int hire(Crew *crew) {
    pthread_t thread;
    pthread_attr_t attributes;
    sigset_t all, before; /* signals are for the interpreter's threads, and a broken socket's is for nobody */
    pthread_attr_init(&attributes);
    pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
    sigfillset(&all), pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(&thread, &attributes, serve, crew);
    pthread_sigmask(SIG_SETMASK, &before, NULL), pthread_attr_destroy(&attributes);
    if (!error) crew->threads++, crew->idle++;
    return error;
}

static void let_go(Task *task) {
    PyObject *capsule = task->capsule;
    Py_CLEAR(task->done);
    Py_DECREF(capsule);
}

/* It waits a moment for the tasks that are running. One that goes on keeps its buffers for good. */
static void dismiss(PyObject *capsule) {
    Crew *crew = PyCapsule_GetPointer(capsule, CREW_NAME);
    pthread_mutex_lock(&crew->lock);
    crew->is_dismissed = 1, crew->threads++;
    pthread_cond_broadcast(&crew->changed);
    for (int waited_ms = 0; crew->threads > 1 && waited_ms < PARTING_MS; waited_ms++)
        pthread_mutex_unlock(&crew->lock), usleep(1000), pthread_mutex_lock(&crew->lock);
    Queue left[] = {crew->waiting, crew->finished};
    crew->threads--;
    unlock_and_leave(crew);
    for (int n = 0; n < 2; n++)
        for (Task *task; (task = pop(left + n));) let_go(task);
}

/* crew(most threads) returns the crew, and a descriptor that is readable when there is something to collect. */
static PyObject *new_crew(PyObject *module, PyObject *arguments) {
    int most, bell;
    if (!PyArg_ParseTuple(arguments, "i", &most)) return NULL;
    if ((bell = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) < 0) return PyErr_SetFromErrno(PyExc_OSError);
    Crew *crew = malloc(sizeof(Crew));
    if (!crew) return close(bell), PyErr_NoMemory();
    *crew = (Crew){PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, .bell = bell, .most_threads = most};
    return Py_BuildValue("Ni", PyCapsule_New(crew, CREW_NAME, dismiss), bell);
}

/* start(crew, task, done) hires a thread if all are busy and the crew may grow. */
static PyObject *start(PyObject *module, PyObject *arguments) {
    PyObject *of_crew, *of_task, *done;
    if (!PyArg_ParseTuple(arguments, "OOO", &of_crew, &of_task, &done)) return NULL;
    Crew *crew = PyCapsule_GetPointer(of_crew, CREW_NAME);
    Task *task = crew ? PyCapsule_GetPointer(of_task, TASK_NAME) : NULL;
    if (!task) return NULL;
    if (task->done) return PyErr_Format(PyExc_ValueError, "that task has been started already");
    pthread_mutex_lock(&crew->lock);
    int error = crew->idle <= crew->waiting.count && crew->threads < crew->most_threads ? hire(crew) : 0;
    if (!error) Py_INCREF(of_task), task->done = Py_NewRef(done), append(&crew->waiting, task);
    pthread_mutex_unlock(&crew->lock);
    if (error) return PyErr_Format(PyExc_RuntimeError, "can't start new thread: %s", strerror(error));
    pthread_cond_signal(&crew->changed);
    Py_RETURN_NONE;
}

/* collect(crew) returns the `done` and the result of each task that has finished. */
static PyObject *collect(PyObject *module, PyObject *capsule) {
    Crew *crew = PyCapsule_GetPointer(capsule, CREW_NAME);
    if (!crew) return NULL;
    eventfd_read(crew->bell, &(eventfd_t){0});
    pthread_mutex_lock(&crew->lock);
    Queue finished = crew->finished;
    crew->finished.count = 0;
    pthread_mutex_unlock(&crew->lock);
    PyObject *list = PyList_New(0);
    for (Task *task; (task = pop(&finished)); let_go(task)) {
        PyObject *pair = list ? Py_BuildValue("ON", task->done, result_of(task)) : NULL;
        if (!pair || PyList_Append(list, pair)) Py_CLEAR(list);
        Py_XDECREF(pair);
    }
    return list;
}

static PyMethodDef methods[] = {
    {"hashing", hashing, METH_VARARGS, NULL}, {"receiving", receiving, METH_VARARGS, NULL},
    {"sending", sending, METH_VARARGS, NULL}, {"run", run, METH_O, NULL},
    {"stop", stop, METH_O, NULL}, {"crew", new_crew, METH_VARARGS, NULL},
    {"start", start, METH_VARARGS, NULL}, {"collect", collect, METH_O, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_tasks", .m_methods = methods};

PyMODINIT_FUNC PyInit__tasks(void) { return PyModuleDef_Init(&definition); }
