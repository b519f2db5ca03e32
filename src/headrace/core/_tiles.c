/* Copies tiles out of an array. tiles.py is the way in, and does the same in NumPy where this was not built.
 *
 * A tile's rows are short and lie far apart, so the processor cannot guess the next one, and a plain copy
 * waits for memory at each. This asks for them some rows ahead, in the order in which they lie.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { LINE = 64, AHEAD_BYTES = 6144 };
#define FETCH(address) __builtin_prefetch(address, 0, 2) /* into the second cache, which can await more lines */

/* Axes are in the order of the source's memory, so the last runs along a row. */
typedef struct {
    const int64_t *sizes, *steps; /* for each axis: a tile's cells, and the bytes between them in the target */
    Py_ssize_t axes, item;
} Shape;

/* Fills `sums` with each sum of one offset from every axis but the last. Without `offsets`, of their steps. */
static void add_up(Shape shape, const int64_t *offsets, int64_t *sums) {
    int64_t count = 1;
    sums[0] = 0;
    for (Py_ssize_t axis = 0; axis + 1 < shape.axes; axis++) {
        int64_t size = shape.sizes[axis];
        for (int64_t row = count; row--;)
            for (int64_t sum = sums[row], cell = 0; cell < size; cell++)
                sums[row * size + cell] = sum + (offsets ? offsets[cell] : cell * shape.steps[axis]);
        count *= size;
        if (offsets) offsets += size;
    }
}

/* Fills `ends` with the cell after each run of adjacent ones. A halo that wraps or repeats breaks a run. */
static int64_t find_runs(const int64_t *along, int64_t size, int64_t item, int64_t *ends) {
    int64_t runs = 0;
    for (int64_t cell = 1; cell <= size; cell++)
        if (cell == size || along[cell] != along[cell - 1] + item) ends[runs++] = cell;
    return runs;
}

static inline void spread(char *to, int64_t step, const char *from, int64_t cells, size_t item) {
    for (; cells--; to += step, from += item) memcpy(to, from, item);
}

static void copy_tile(Shape shape, const char *source, const int64_t *along, const int64_t *from,
                      const int64_t *to, int64_t rows, int64_t *ends, char *target) {
    int64_t size = shape.sizes[shape.axes - 1], step = shape.steps[shape.axes - 1], item = shape.item;
    int64_t runs = find_runs(along, size, item, ends), ahead = 1 + AHEAD_BYTES / (size * item + LINE);
    for (int64_t row = -ahead; row < rows; row++) {
        for (int64_t run = 0, lo = 0; run < runs; lo = ends[run++]) {
            int64_t cells = ends[run] - lo, bytes = cells * item;
            if (row + ahead < rows) {
                const char *next = source + from[row + ahead] + along[lo];
                for (int64_t at = 0; at < bytes && at < AHEAD_BYTES; at += LINE) FETCH(next + at);
                FETCH(next + bytes - 1);
            }
            if (row < 0) continue;
            const char *in = source + from[row] + along[lo];
            char *out = target + to[row] + lo * step;
            if (step == item) memcpy(out, in, (size_t)bytes);
            else if (item == 4) spread(out, step, in, cells, 4); /* a constant size makes it one move */
            else if (item == 8) spread(out, step, in, cells, 8);
            else spread(out, step, in, cells, (size_t)item);
        }
    }
}

/* Whether every cell of a tile with these offsets lies within so many bytes. Without them, of its steps. */
static int fits(Shape shape, const int64_t *offsets, int64_t room) {
    room -= shape.item;
    for (Py_ssize_t axis = 0; axis < shape.axes && room >= 0; axis++) {
        int64_t most = 0;
        if (!offsets && (shape.steps[axis] < 0 ||
                         __builtin_mul_overflow(shape.sizes[axis] - 1, shape.steps[axis], &most)))
            return 0;
        for (int64_t cell = 0; offsets && cell < shape.sizes[axis]; cell++, offsets++) {
            if (*offsets < 0) return 0;
            if (*offsets > most) most = *offsets;
        }
        room -= most;
    }
    return room >= 0;
}

/* Returns 0, or -1 with an exception set. */
static int copy_tiles(Shape shape, Py_buffer source, Py_buffer offsets, Py_buffer target) {
    int64_t width = 0, tile_bytes = shape.item;
    int sound = shape.axes > 0 && shape.item > 0;
    for (Py_ssize_t axis = 0; sound && axis < shape.axes; width += shape.sizes[axis++])
        sound = shape.sizes[axis] > 0 && !__builtin_mul_overflow(tile_bytes, shape.sizes[axis], &tile_bytes);
    int64_t tiles = sound ? target.len / tile_bytes : 0;
    sound = tiles && target.len % tile_bytes == 0 && offsets.len / 8 / tiles == width;
    sound = sound && fits(shape, NULL, tile_bytes);
    for (int64_t tile = 0; sound && tile < tiles; tile++)
        sound = fits(shape, (const int64_t *)offsets.buf + tile * width, source.len);
    if (!sound) return PyErr_SetString(PyExc_ValueError, "the tiles leave the source or the target"), -1;

    int64_t size = shape.sizes[shape.axes - 1], rows = tile_bytes / shape.item / size;
    int64_t *from = PyMem_New(int64_t, 2 * rows + size), *to = from + rows;
    if (!from) return PyErr_NoMemory(), -1;
    add_up(shape, NULL, to);
    for (int64_t tile = 0; tile < tiles; tile++) {
        const int64_t *own = (const int64_t *)offsets.buf + tile * width;
        add_up(shape, own, from);
        copy_tile(shape, source.buf, own + width - size, from, to, rows, to + rows,
                  (char *)target.buf + tile * tile_bytes);
    }
    PyMem_Free(from);
    return 0;
}

static PyObject *gather(PyObject *module, PyObject *arguments) {
    Py_buffer source, offsets, sizes, steps, target;
    Py_ssize_t item;
    if (!PyArg_ParseTuple(arguments, "y*y*y*y*nw*", &source, &offsets, &sizes, &steps, &item, &target))
        return NULL;
    Shape shape = {sizes.buf, steps.buf, sizes.len == steps.len ? sizes.len / 8 : 0, item};
    int failed = copy_tiles(shape, source, offsets, target);
    PyBuffer_Release(&source);
    PyBuffer_Release(&offsets);
    PyBuffer_Release(&sizes);
    PyBuffer_Release(&steps);
    PyBuffer_Release(&target);
    if (failed) return NULL;
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"gather", gather, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_tiles", .m_methods = methods};

PyMODINIT_FUNC PyInit__tiles(void) { return PyModuleDef_Init(&definition); }
