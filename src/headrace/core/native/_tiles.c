/* Copies tiles out of an array. tiles.py is the way in, and does the same in NumPy where this was not built.
 *
 * A tile's rows are short and lie far apart, so the processor cannot guess the next one, and a plain copy
 * waits for memory at each. This asks for them some rows ahead, also from one tile into the next.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>
#ifdef __SSE__
#include <xmmintrin.h>
#endif

enum { LINE = 64, AHEAD_BYTES = 6144, MOVE = 16 };
#define MOST ((int64_t)1 << 60)
#define FETCH(address) __builtin_prefetch(address, 0, 2) /* into the second cache, which can await more lines */

typedef struct {
    int64_t length, first, wrap; /* see TileAxis */
    int64_t size, stride;        /* of the source */
    int64_t step;                /* the bytes between two cells in the target */
    int64_t column;              /* of the corners; -1 for an axis that is taken whole */
} Axis;

/* The last axis runs along a row. */
typedef struct {
    const Axis *axes, *along;
    const char *source;
    int64_t item, rows;
    int64_t *to;   /* where each row goes in a tile */
    int64_t *from; /* and where it lies, counted from the first, if the tile crosses no edge */
} Shape;

/* Where one tile lies: its rows, the cells along each, and the cell after each run of adjacent ones. */
typedef struct {
    int64_t *own_rows, *cells, *ends, runs;
    const int64_t *rows;
} Tile;

static int64_t first_cell(const Axis *axis, const int64_t *corner) {
    return axis->first + (axis->column < 0 ? 0 : corner[axis->column]);
}

static void find_cells(const Axis *axis, const int64_t *corner, int64_t *offsets) {
    int64_t start = first_cell(axis, corner);
    int64_t size = axis->size, stride = axis->stride, period = size - 2 * axis->wrap;
    for (int64_t cell = start, stop = start + axis->length; cell < stop; cell++) {
        int64_t at = cell < 0 ? 0 : cell < size ? cell : size - 1;
        if (at != cell && axis->wrap >= 0) at = axis->wrap + ((cell - axis->wrap) % period + period) % period;
        *offsets++ = at * stride;
    }
}

/* Fills `sums` with each row's offset in the source; or, with no corner, as `Shape` has them. */
static void find_rows(Shape shape, const int64_t *corner, int in_target, int64_t *cells, int64_t *sums) {
    int64_t count = 1;
    sums[0] = 0;
    for (const Axis *axis = shape.axes; axis < shape.along; count *= axis++->length) {
        int64_t length = axis->length;
        if (corner) find_cells(axis, corner, cells);
        for (int64_t cell = 0; !corner && cell < length; cell++)
            cells[cell] = in_target ? cell * axis->step : Py_MIN(cell, axis->size - 1) * axis->stride;
        for (int64_t row = count; row--;)
            for (int64_t sum = sums[row], cell = 0; cell < length; cell++)
                sums[row * length + cell] = sum + cells[cell];
    }
}

/* The offset of its first cell; or -1 if it crosses an edge, or a row's cells lie apart. */
static int64_t find_inner_tile(Shape shape, const int64_t *corner) {
    int64_t offset = 0;
    for (const Axis *axis = shape.axes; axis <= shape.along; axis++) {
        int64_t start = first_cell(axis, corner);
        if (start < 0 || start + axis->length > axis->size) return -1;
        offset += start * axis->stride;
    }
    return shape.along->stride == shape.item ? offset : -1;
}

static void find_tile(Shape shape, const int64_t *corner, Tile *tile) {
    int64_t length = shape.along->length, runs = 0;
    if ((tile->cells[0] = find_inner_tile(shape, corner)) >= 0) {
        tile->rows = shape.from, tile->ends[0] = length, tile->runs = 1;
        return;
    }
    find_rows(shape, corner, 0, tile->cells, tile->own_rows);
    tile->rows = tile->own_rows;
    find_cells(shape.along, corner, tile->cells);
    for (int64_t cell = 1; cell <= length; cell++) /* a halo that wraps or repeats breaks a run */
        if (cell == length || tile->cells[cell] != tile->cells[cell - 1] + shape.item) tile->ends[runs++] = cell;
    tile->runs = runs;
}

static inline void fetch_row(Shape shape, const Tile *tile, int64_t row) {
    for (int64_t run = 0, lo = 0; run < tile->runs; lo = tile->ends[run++]) {
        const char *next = shape.source + tile->rows[row] + tile->cells[lo];
        int64_t bytes = (tile->ends[run] - lo) * shape.item;
        for (int64_t at = 0; at < bytes && at < AHEAD_BYTES; at += LINE) FETCH(next + at);
        FETCH(next + bytes - 1);
        __asm__ volatile(""); /* or a loop that only prefetches is taken to do nothing */
    }
}

static inline void spread(char *to, int64_t step, const char *from, int64_t cells, size_t item) {
    for (; cells--; to += step, from += item) memcpy(to, from, item);
}

/* Four rows of 4-byte cells that lie side by side in the target, as those of a Fortran array do. */
static inline void interleave(char *to, int64_t step, const char *from, const int64_t *rows, int64_t cells) {
#ifdef __SSE__
    for (int64_t a = rows[0], b = rows[1], c = rows[2], d = rows[3]; cells >= 4; cells -= 4, from += 16) {
        __m128 four[4] = {_mm_loadu_ps((const float *)(from + a)), _mm_loadu_ps((const float *)(from + b)),
                          _mm_loadu_ps((const float *)(from + c)), _mm_loadu_ps((const float *)(from + d))};
        _MM_TRANSPOSE4_PS(four[0], four[1], four[2], four[3]);
        for (int cell = 0; cell < 4; cell++, to += step) _mm_storeu_ps((float *)to, four[cell]);
    }
#endif
    for (int row = 0; row < 4; row++) spread(to + 4 * row, step, from + rows[row], cells, 4);
}

/* For rows that are one run of so many `moves`, of which the last may overlap the one before. Call it with a
 * constant: the fewer instructions a row takes, the more rows are awaited at once. */
static inline void copy_short_rows(Shape shape, Tile tile, Tile next, int64_t ahead, char *target, int moves) {
    int64_t bytes = shape.along->length * shape.item, rows = shape.rows;
    const char *start = shape.source + tile.cells[0], *next_start = shape.source + next.cells[0];
    for (int64_t row = 0, later = ahead; row < rows; row++, later++) {
        const char *soon = later < rows ? start + tile.rows[later] : next_start + next.rows[later - rows];
        for (int at = 0; at < moves * MOVE; at += LINE) FETCH(soon + at);
        FETCH(soon + bytes - 1);
        const char *in = start + tile.rows[row];
        char *out = target + shape.to[row];
        memcpy(out, in, (size_t)(moves - 1) * MOVE);
        memcpy(out + bytes - MOVE, in + bytes - MOVE, MOVE);
    }
}

static void copy_tile(Shape shape, Tile tile, Tile next, char *target) {
    int64_t step = shape.along->step, item = shape.item, rows = shape.rows;
    int64_t bytes = shape.along->length * item, ahead = Py_MIN(rows, 1 + AHEAD_BYTES / (bytes + LINE));
#define SHORT(moves) case moves: copy_short_rows(shape, tile, next, ahead, target, moves); return;
    if (step == item && tile.runs == 1 && next.runs == 1 && bytes >= MOVE)
        switch ((bytes + MOVE - 1) / MOVE) {
            SHORT(1) SHORT(2) SHORT(3) SHORT(4) SHORT(5) SHORT(6) SHORT(7) SHORT(8) SHORT(9) SHORT(10)
        }
    for (int64_t row = 0, count; row < rows; row += count) {
        count = item == 4 && step != 4 && row + 4 <= rows ? 4 : 1;
        for (int64_t later = 1; later < count; later++)
            if (shape.to[row + later] != shape.to[row] + 4 * later) count = 1;
        for (int64_t later = row + ahead; later < row + ahead + count; later++)
            later < rows ? fetch_row(shape, &tile, later) : fetch_row(shape, &next, later - rows);
        for (int64_t run = 0, lo = 0; run < tile.runs; lo = tile.ends[run++]) {
            int64_t cells = tile.ends[run] - lo;
            const char *start = shape.source + tile.cells[lo], *in = start + tile.rows[row];
            char *out = target + shape.to[row] + lo * step;
            if (step == item) memcpy(out, in, (size_t)(cells * item));
            else if (count == 4) interleave(out, step, start, tile.rows + row, cells);
            else if (item == 4) spread(out, step, in, cells, 4); /* a constant size makes it one move */
            else if (item == 8) spread(out, step, in, cells, 8);
            else spread(out, step, in, cells, (size_t)item);
        }
    }
}

/* Takes what `count` cells span, so far apart, out of `room`. Returns whether they fit. */
static int fits(int64_t count, int64_t apart, int64_t *room) {
    int64_t span;
    if (count < 1 || count > MOST || apart < 0 || __builtin_mul_overflow(count - 1, apart, &span)) return 0;
    return span <= *room && (*room -= span, 1);
}

/* The bytes of a tile, or 0 if any of its cells could lie outside the source or the tile. */
static int64_t measure(Shape shape, int64_t source_bytes, int64_t columns) {
    int64_t bytes = shape.item;
    for (const Axis *axis = shape.axes; axis <= shape.along; axis++)
        if (bytes < 1 || axis->length < 1 || __builtin_mul_overflow(bytes, axis->length, &bytes)) return 0;
    int64_t in_source = source_bytes - shape.item, in_tile = bytes - shape.item;
    for (const Axis *axis = shape.axes; axis <= shape.along; axis++)
        if (!fits(axis->size, axis->stride, &in_source) || !fits(axis->length, axis->step, &in_tile) ||
            axis->column >= columns || axis->first < -MOST || axis->first > MOST || axis->wrap < -1 ||
            axis->wrap > (axis->size - 1) / 2)
            return 0;
    return bytes;
}

static int refuse(void) { return PyErr_SetString(PyExc_ValueError, "the tiles leave the source or the target"), -1; }

/* Corners lie `apart` words from each other. Where there are `rows_of`, which do too, they say which tile of the
 * target each is, counted from `lo`. Returns 0, or -1 with an exception set. */
static int copy_tiles(Shape shape, const int64_t *corner, int64_t apart, int64_t tiles, int64_t columns,
                      char *target, int64_t tile_bytes, const int64_t *rows_of, int64_t lo) {
    int64_t longest = shape.along->length, rows = 1;
    for (int64_t tile = 0; tile < tiles; tile++)
        for (const int64_t *at = corner + tile * apart, *stop = at + columns; at < stop; at++)
            if (*at < 0 || *at > MOST) return refuse();
    for (const Axis *axis = shape.axes; axis < shape.along; rows *= axis++->length)
        longest = Py_MAX(longest, axis->length);
    shape.rows = rows;
    if (!(shape.to = PyMem_New(int64_t, 4 * rows + 4 * longest))) return PyErr_NoMemory(), -1;
    shape.from = shape.to + 3 * rows;
    int64_t *cells = shape.from + rows;
    Tile two[2] = {{shape.to + rows, cells, cells + longest, 0, NULL},
                   {shape.to + 2 * rows, cells + 2 * longest, cells + 3 * longest, 0, NULL}};
    find_rows(shape, NULL, 1, cells, shape.to);
    find_rows(shape, NULL, 0, cells, shape.from);
    find_tile(shape, corner, &two[0]);
    if (tiles == 1) two[1] = two[0]; /* it is its own next, which lets short rows take their quick way */
    for (int64_t tile = 0; tile < tiles; tile++) {
        if (tile + 1 < tiles) find_tile(shape, corner += apart, &two[~tile & 1]);
        int64_t place = rows_of ? rows_of[tile * apart] - lo : tile;
        copy_tile(shape, two[tile & 1], two[~tile & 1], target + place * tile_bytes);
    }
    PyMem_Free(shape.to);
    return 0;
}

/* Returns the bytes of a tile, or 0. */
static int64_t read_shape(Py_buffer source, Py_buffer axes, int64_t item, int64_t columns, Shape *shape) {
    int64_t count = axes.len / (Py_ssize_t)sizeof(Axis);
    *shape = (Shape){axes.buf, (const Axis *)axes.buf + Py_MAX(0, count - 1), source.buf, item, 0, NULL, NULL};
    return count && columns > 0 ? measure(*shape, source.len, columns) : 0;
}

static int gather_tiles(Py_buffer source, Py_buffer axes, int64_t item, Py_buffer corners, int64_t columns,
                        Py_buffer target) {
    Shape shape;
    int64_t tile_bytes = read_shape(source, axes, item, columns, &shape);
    int64_t tiles = tile_bytes ? target.len / tile_bytes : 0;
    if (!tiles || target.len % tile_bytes || corners.len / 8 / tiles != columns) return refuse();
    return copy_tiles(shape, corners.buf, columns, tiles, columns, target.buf, tile_bytes, NULL, 0);
}

/* A part is a row of words: see `paste` in tiles.py. These have the same source, places and lengths. */
enum { ROW, SOURCE, AT, MOST_AXES = 64 };

static int paste_alike(Py_buffer source, Py_buffer axes, int64_t item, const int64_t *part, int64_t parts,
                       int64_t columns, Py_buffer target, int64_t lo) {
    Shape shape;
    Axis own[MOST_AXES];
    int64_t tile_bytes = read_shape(source, axes, item, columns, &shape), count = shape.along - shape.axes + 1;
    int64_t width = AT + 3 * columns, offset = 0;
    if (!tile_bytes || count > MOST_AXES) return refuse();
    for (const int64_t *each = part; each < part + parts * width; each += width)
        if (each[ROW] < lo || each[ROW] - lo >= target.len / tile_bytes) return refuse();
    memcpy(own, shape.axes, (size_t)count * sizeof(Axis));
    for (Axis *axis = own; axis < own + count; axis++) {
        if (axis->column < 0) continue;
        int64_t at = part[AT + axis->column], length = part[AT + columns + axis->column];
        if (at < 0 || length < 1 || length > axis->length - at) return refuse();
        offset += at * axis->step, axis->length = length;
    }
    shape.axes = own, shape.along = own + count - 1;
    return copy_tiles(shape, part + AT + 2 * columns, width, parts, columns, (char *)target.buf + offset, tile_bytes,
                      part + ROW, lo);
}

static int paste_parts(PyObject *sources, Py_buffer parts, int64_t columns, Py_buffer target, int64_t lo) {
    if (columns < 1 || columns > MOST_AXES || lo < 0) return refuse();
    int64_t width = AT + 3 * columns, alike;
    const int64_t *part = parts.buf, *end = part + parts.len / 8 / width * width;
    for (; part < end; part += alike * width) {
        size_t same = (size_t)(1 + 2 * columns) * sizeof *part;
        for (alike = 1; part + alike * width < end && !memcmp(part + SOURCE, part + alike * width + SOURCE, same);)
            alike++;
        Py_buffer source, axes;
        Py_ssize_t item;
        PyObject *reader = PyList_GetItem(sources, part[SOURCE]);
        if (!reader || !PyArg_Parse(reader, "(y*y*n)", &source, &axes, &item)) return -1;
        int failed = paste_alike(source, axes, item, part, alike, columns, target, lo);
        PyBuffer_Release(&source);
        PyBuffer_Release(&axes);
        if (failed) return -1;
    }
    return 0;
}

static PyObject *paste(PyObject *module, PyObject *arguments) {
    PyObject *sources;
    Py_buffer parts, target;
    Py_ssize_t columns, lo;
    if (!PyArg_ParseTuple(arguments, "O!y*nw*n", &PyList_Type, &sources, &parts, &columns, &target, &lo)) return NULL;
    int failed = paste_parts(sources, parts, columns, target, lo);
    PyBuffer_Release(&parts);
    PyBuffer_Release(&target);
    if (failed) return NULL;
    Py_RETURN_NONE;
}

static PyObject *gather(PyObject *module, PyObject *arguments) {
    Py_buffer source, axes, corners, target;
    Py_ssize_t item, columns;
    if (!PyArg_ParseTuple(arguments, "y*y*ny*nw*", &source, &axes, &item, &corners, &columns, &target))
        return NULL;
    int failed = gather_tiles(source, axes, item, corners, columns, target);
    PyBuffer_Release(&source);
    PyBuffer_Release(&axes);
    PyBuffer_Release(&corners);
    PyBuffer_Release(&target);
    if (failed) return NULL;
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"gather", gather, METH_VARARGS, NULL}, {"paste", paste, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_tiles", .m_methods = methods};

PyMODINIT_FUNC PyInit__tiles(void) { return PyModuleDef_Init(&definition); }
