/* Stores a word in shared memory as this process exits, by its status, which Python's own hooks are not told. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdlib.h>
#include <unistd.h>

typedef struct {
    Py_buffer word; /* never released, so that it is still mapped once Python has ended */
    long long on_success, on_failure;
    pid_t process; /* a forked child's exit is not this one's */
} Order;

static void store(int status, void *given) {
    const Order *order = given;
    if (getpid() == order->process)
        *(volatile long long *)order->word.buf = status ? order->on_failure : order->on_success;
}

static PyObject *store_at_exit(PyObject *module, PyObject *arguments) {
    Order *order = malloc(sizeof *order);
    if (!order) return PyErr_NoMemory();
    order->process = getpid();
    if (PyArg_ParseTuple(arguments, "w*LL", &order->word, &order->on_success, &order->on_failure)) {
        if (order->word.len == sizeof(long long) && !on_exit(store, order)) Py_RETURN_NONE;
        PyBuffer_Release(&order->word);
        PyErr_SetString(PyExc_ValueError, "that is not one word, or there is no room for the order");
    }
    free(order);
    return NULL;
}

static PyMethodDef functions[] = {{"store_at_exit", store_at_exit, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_exits", NULL, 0, functions};

PyMODINIT_FUNC PyInit__exits(void) { return PyModuleDef_Init(&definition); }
