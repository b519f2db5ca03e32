/* Hands a buffer's pages to a socket, where `send` would copy them. transport/lending.py is the way in. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

enum { PIPE_BYTES = 256 << 10 };

#define UNINTERRUPTED(count, call) \
    do count = call;               \
    while (count < 0 && errno == EINTR)

/* Returns how much it has sent. A sandbox may refuse any of these calls, and a user's pipes have a quota. The caller
 * then copies the rest, and so finds out if it was the socket that failed. */
static Py_ssize_t splice_pages(int fd, char *bytes, Py_ssize_t size) {
    int ends[2];
    if (pipe2(ends, O_CLOEXEC)) return 0;
    Py_ssize_t sent = 0, piped = 0, count = fcntl(ends[1], F_SETPIPE_SZ, PIPE_BYTES);
    while (count > 0 && sent < size) {
        if (piped == sent) {
            UNINTERRUPTED(count, vmsplice(ends[1], &(struct iovec){bytes + sent, (size_t)(size - sent)}, 1, 0));
            piped += count;
        } else {
            UNINTERRUPTED(count, splice(ends[0], NULL, fd, NULL, (size_t)(piped - sent), piped < size ? SPLICE_F_MORE : 0));
            sent += Py_MAX(count, 0);
        }
    }
    close(ends[0]), close(ends[1]);
    return sent;
}

static int copy_bytes(int fd, const char *bytes, Py_ssize_t size, int flags) {
    for (Py_ssize_t count; size; bytes += count, size -= count) {
        UNINTERRUPTED(count, send(fd, bytes, (size_t)size, flags | MSG_NOSIGNAL));
        if (count < 0) return -1;
    }
    return 0;
}

/* lend(fd, head, payload) sends both on a socket that blocks. The kernel may read the payload long afterwards. */
static PyObject *lend(PyObject *module, PyObject *arguments) {
    int fd, failed;
    Py_buffer head, payload;
    if (!PyArg_ParseTuple(arguments, "iy*y*", &fd, &head, &payload)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    if (!(failed = copy_bytes(fd, head.buf, head.len, payload.len ? MSG_MORE : 0))) {
        Py_ssize_t sent = splice_pages(fd, payload.buf, payload.len);
        failed = copy_bytes(fd, (char *)payload.buf + sent, payload.len - sent, 0);
    }
    Py_END_ALLOW_THREADS
    PyObject *result = failed ? PyErr_SetFromErrno(PyExc_OSError) : Py_NewRef(Py_None);
    PyBuffer_Release(&head), PyBuffer_Release(&payload);
    return result;
}

static PyMethodDef methods[] = {{"lend", lend, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_lending", .m_methods = methods};

PyMODINIT_FUNC PyInit__lending(void) { return PyModuleDef_Init(&definition); }
