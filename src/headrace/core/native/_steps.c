/* A step of Adam or SGD on one chunk of float32 weights, with the hashes of all that it reads and writes.
 *
 * It goes through memory once: a short run of each tensor is copied to the stack, hashed, stepped, hashed
 * again and stored. The operations and their roundings are those of PyTorch's kernels for x86-64, against
 * which trainer/optimizer/rules.py tries them before it uses them.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>

#include "_tensors.h"
#include "_xxh3.h"

#define INLINE __attribute__((target("avx2,fma"), always_inline)) static inline
enum { RUN = 256, LANES = 8, LINE_VALUES = 16, MOST_TENSORS = 3, LEAST_UNLOCKED = 1 << 14 };
enum { MKL_MODE = 0x140102, USUAL_ROUNDING = 0x1F80 }; /* as PyTorch asks; and denormals are not flushed */
typedef void (*Roots)(int count, const float *values, float *roots, long long mode);
typedef int (*SetThreads)(int count); /* for this thread; it returns the count before */
typedef float Line __attribute__((vector_size(64), aligned(4), may_alias));
typedef float Run[RUN + LINE_VALUES] __attribute__((aligned(64))); /* the last is longer, for its hash */

typedef struct { /* see `Rule` in rules.py */
    int is_adam, is_complex, lanes;
    Roots roots;
    SetThreads set_threads;
    float penalty, shrink, rate, keep, take, keep_square, take_square, correction, epsilon;
} Rule;

typedef struct {
    Rule rule;
    float scale;
    const float *gradient, *from[MOST_TENSORS];
    float *to[MOST_TENSORS], *old; /* the last gets the weights as they were, unless it is NULL */
    int stores;                    /* or else the results are only hashed */
    int is_unhashed;               /* only in place. It may then have any length. */
    Py_ssize_t tensors, count;
    uint64_t read[MOST_TENSORS], written[MOST_TENSORS];
} Job;

/* A complex number times a real one, whose imaginary zero decides the sign of a zero. */
INLINE void times_complex(float *out, const float *values, float factor, int n) {
    for (int i = 0; i < n; i += 2) {
        float real = values[i], imaginary = values[i + 1];
        out[i] = real * factor + imaginary * -0.0f, out[i + 1] = imaginary * factor + real * 0.0f;
    }
}

INLINE void decay(Rule rule, float *restrict w, float *restrict g, int n) {
    if (rule.penalty && rule.is_complex) {
        Run penalties;
        times_complex(penalties, w, rule.penalty, n);
        for (int i = 0; i < n; i++) g[i] += penalties[i];
    } else if (rule.penalty) {
        for (int i = 0; i < n; i++) g[i] = fmaf(w[i], rule.penalty, g[i]);
    } else if (!isnan(rule.shrink) && rule.is_complex) {
        times_complex(w, w, rule.shrink, n);
    } else if (!isnan(rule.shrink)) {
        for (int i = 0; i < n; i++) w[i] *= rule.shrink;
    }
}

INLINE float moved(Rule rule, float w, float m, float root) {
    return w + rule.rate * m / (root / rule.correction + rule.epsilon);
}

/* The fused kernel rounds the square otherwise in the `tail` that does not fill its vectors. */
INLINE void adam(Rule rule, float *restrict w, float *restrict m, float *restrict v, float *restrict g, int n, int tail) {
    for (int i = 0; i < n - tail; i++) v[i] = fmaf(rule.take_square * g[i], g[i], v[i] * rule.keep_square);
    for (int i = n - tail; i < n; i++) v[i] = fmaf(v[i], rule.keep_square, rule.take_square * g[i] * g[i]);
    /* From a half on, `lerp` starts from the gradient. */
    if (rule.take < 0.5f) for (int i = 0; i < n; i++) m[i] = fmaf(rule.take, g[i] - m[i], m[i]);
    else {
        for (int i = 0; i < n - tail; i++) m[i] = fmaf(rule.take - 1, g[i] - m[i], g[i]);
        for (int i = n - tail; i < n; i++) m[i] = fmaf(-(g[i] - m[i]), 1 - rule.take, g[i]);
    }
    Run roots;
    if (rule.roots) rule.roots(n, v, roots, MKL_MODE);
    for (int i = 0; i < n; i++) w[i] = moved(rule, w[i], m[i], rule.roots ? roots[i] : sqrtf(v[i]));
}

INLINE void sgd(Rule rule, float *restrict w, float *restrict m, float *restrict g, int n) {
    for (int i = 0; m && i < n; i++) g[i] = m[i] = fmaf(g[i], rule.take, m[i] * rule.keep);
    for (int i = 0; i < n; i++) w[i] = fmaf(g[i], rule.rate, w[i]);
}

INLINE void load(float *run, const float *from, int n) {
    int i = 0;
    for (; i + LINE_VALUES <= n; i += LINE_VALUES) {
        __builtin_prefetch((void *)((uintptr_t)(from + i) + AHEAD_BYTES));
        *(Line *)(run + i) = *(const Line *)(from + i);
    }
    for (; i < n; i++) run[i] = from[i];
}

/* Memory that was not just read is written past the cache, since an ordinary store would read it first. */
INLINE void store(float *to, const float *run, int n, int is_cold) {
    int i = 0;
    if (is_cold && (uintptr_t)to % sizeof(__m256) == 0)
        for (; i + LANES <= n; i += LANES) _mm256_stream_ps(to + i, _mm256_load_ps(run + i));
    if (i < n) memcpy(to + i, run + i, (size_t)(n - i) * sizeof(float));
}

/* One whole run of a fused Adam, in registers. Its loads and hashes then overlap its divisions. */
INLINE void adam_in_one_go(const Job *job, Rule rule, Py_ssize_t at, __m256i written[][2]) {
    const float *from[] = {job->from[0] + at, job->from[1] + at, job->from[2] + at, job->gradient + at};
    float *to[] = {job->to[0] + at, job->to[1] + at, job->to[2] + at}, scale = job->scale;
    float *old = job->old ? job->old + at : NULL;
    int stores = job->stores;
    __m256 take = _mm256_set1_ps(rule.take < 0.5f ? rule.take : rule.take - 1);
    for (int line = 0; line < RUN; line += LINE_VALUES) {
        __m256 lines[MOST_TENSORS][2];
        for (int t = 0; t <= MOST_TENSORS; t++) __builtin_prefetch((void *)((uintptr_t)(from[t] + line) + AHEAD_BYTES));
        for (int half = 0, i = line; half < 2; half++, i += LANES) {
            __m256 w = _mm256_loadu_ps(from[0] + i), m = _mm256_loadu_ps(from[1] + i);
            __m256 v = _mm256_loadu_ps(from[2] + i), g = _mm256_loadu_ps(from[3] + i);
            if (old && (uintptr_t)old % sizeof(__m256) == 0) _mm256_stream_ps(old + i, w);
            else if (old) _mm256_storeu_ps(old + i, w);
            if (scale != 1) g *= scale;
            if (rule.penalty) g = _mm256_fmadd_ps(w, _mm256_set1_ps(rule.penalty), g);
            else if (!isnan(rule.shrink)) w *= rule.shrink;
            lines[2][half] = v = _mm256_fmadd_ps(rule.take_square * g, g, v * rule.keep_square);
            lines[1][half] = m = _mm256_fmadd_ps(take, g - m, rule.take < 0.5f ? m : g);
            lines[0][half] = w + rule.rate * m / (_mm256_sqrt_ps(v) / rule.correction + rule.epsilon);
        }
        for (int t = 0; t < MOST_TENSORS; t++) {
            int is_cold = from[t] != to[t] && (uintptr_t)to[t] % sizeof(__m256) == 0;
            for (int half = 0; half < 2; half++) {
                if (stores && is_cold) _mm256_stream_ps(to[t] + line + half * LANES, lines[t][half]);
                else if (stores) _mm256_storeu_ps(to[t] + line + half * LANES, lines[t][half]);
                written[t][half] = added(written[t][half], (__m256i)lines[t][half], LOAD(SECRET + line / LINE_VALUES, half));
            }
        }
    }
    for (int t = 0; t < MOST_TENSORS; t++) scramble(written[t], (const char *)SECRET + sizeof SECRET - STRIPE);
}

/* Whether that tensor is left as it was, and so is hashed as it is read. */
INLINE int is_kept(const Job *job, int t) { return !job->stores || job->from[t] != job->to[t]; }

INLINE void work(Job *job) {
    __m256i read[MOST_TENSORS][2], written[MOST_TENSORS][2];
    Run g, runs[MOST_TENSORS];
    Rule rule = job->rule;
    unsigned rounding = _mm_getcsr();
    _mm_setcsr(USUAL_ROUNDING);
    int threads = rule.roots ? rule.set_threads(1) : 0; /* or MKL would share out even one run */
    for (int t = 0; t < MOST_TENSORS; t++) begin_hash(read[t]), begin_hash(written[t]);
    for (Py_ssize_t at = 0, n; at < job->count; at += n) {
        int is_last = job->count - at < RUN + LINE_VALUES;
        n = is_last ? job->count - at : RUN;
        size_t size = (size_t)n * sizeof(float), total = (size_t)job->count * sizeof(float);
        if (rule.is_adam && !rule.roots && !rule.is_complex && !is_last) {
            adam_in_one_go(job, rule, at, written);
            for (int t = 0; t < MOST_TENSORS; t++)
                if (is_kept(job, t)) add_blocks(read[t], (const char *)(job->from[t] + at), size);
            continue;
        }
        load(g, job->gradient + at, n);
        for (int t = 0; t < job->tensors; t++) {
            int is_apart = is_kept(job, t);
            load(runs[t], job->from[t] + at, n);
            if (is_apart && is_last) job->read[t] = end_hash(read[t], (char *)runs[t], size, total);
            else if (is_apart) add_blocks(read[t], (char *)runs[t], size);
        }
        if (job->old) store(job->old + at, runs[0], n, 1);
        float scale = job->scale;
        for (int i = 0; scale != 1 && i < n; i++) g[i] *= scale;
        decay(rule, runs[0], g, n);
        if (rule.is_adam) adam(rule, runs[0], runs[1], runs[2], g, n, n % rule.lanes);
        else sgd(rule, runs[0], job->tensors > 1 ? runs[1] : NULL, g, n);
        for (int t = 0; t < job->tensors; t++) {
            if (job->stores) store(job->to[t] + at, runs[t], n, job->from[t] != job->to[t]);
            if (job->is_unhashed) continue;
            if (is_last) job->written[t] = end_hash(written[t], (char *)runs[t], size, total);
            else add_blocks(written[t], (char *)runs[t], size);
        }
    }
    _mm_sfence();
    if (rule.roots) rule.set_threads(threads);
    _mm_setcsr(rounding);
}

__attribute__((target("avx2,fma"))) static void work_with_avx2(Job *job) { work(job); }
__attribute__((target("avx512f,fma"))) static void work_with_avx512(Job *job) { work(job); }

static void do_job(Job *job) { (__builtin_cpu_supports("avx512f") ? work_with_avx512 : work_with_avx2)(job); }

static int read_rule(PyObject *tuple, void *rule) {
    Rule *r = rule;
    unsigned long long roots, set_threads;
    if (!PyArg_ParseTuple(tuple, "ppiKKfffffffff", &r->is_adam, &r->is_complex, &r->lanes, &roots, &set_threads,
                          &r->penalty, &r->shrink, &r->rate, &r->keep, &r->take, &r->keep_square, &r->take_square,
                          &r->correction, &r->epsilon))
        return 0;
    r->roots = (Roots)(uintptr_t)roots, r->set_threads = (SetThreads)(uintptr_t)set_threads;
    if (r->lanes > 0 && LINE_VALUES % r->lanes == 0) return 1;
    return PyErr_Format(PyExc_ValueError, "no vector has that many lanes") != NULL;
}

static int takes(const Rule *rule, Py_ssize_t tensors) { return rule->is_adam ? tensors == 3 : tensors == 1 || tensors == 2; }

static PyObject *check_and_work(Job *job, const Py_buffer *views, const Py_buffer *old, const Py_buffer *mark) {
    int sound = views[0].len >= LEAST_BYTES && views[0].len % (sizeof(float) << job->rule.is_complex) == 0;
    for (int t = 0; t < job->tensors; t++) {
        const Py_buffer *from = views + 1 + t, *to = from + job->tensors;
        sound &= from->len == views[0].len && to->len == views[0].len && !to->readonly;
        job->from[t] = from->buf, job->to[t] = to->buf;
    }
    sound &= !old->obj || (old->len == views[0].len && mark->obj && mark->len > 0);
    job->old = old->obj ? old->buf : NULL;
    if (!sound) return PyErr_Format(PyExc_ValueError, "these arrays cannot be stepped together");
    job->gradient = views[0].buf, job->count = views[0].len / (Py_ssize_t)sizeof(float);
    PyThreadState *unlocked = job->count >= LEAST_UNLOCKED ? PyEval_SaveThread() : NULL;
    do_job(job);
    if (job->old) *(char *)mark->buf = 1;
    if (unlocked) PyEval_RestoreThread(unlocked);
    uint64_t *r = job->read, *w = job->written;
    return Py_BuildValue("(KKK)(KKK)", r[0], r[1], r[2], w[0], w[1], w[2]);
}

/* step(rule, scale, (gradient, *sources, *targets)[, old, mark]) returns three hashes of sources, which are 0 if
 * stepped in place, and three of targets. The weights come before their moments. They are also copied to `old`,
 * and the first byte of `mark` is then set. Call it only if usable() is true. */
static PyObject *step_or_rehearse(PyObject *arguments, int stores) {
    Job job = {.stores = stores};
    PyObject *arrays, *result = NULL;
    Py_buffer views[1 + 2 * MOST_TENSORS], old = {0}, mark = {0};
    if (!PyArg_ParseTuple(arguments, "O&fO!|w*w*", read_rule, &job.rule, &job.scale, &PyTuple_Type, &arrays, &old, &mark))
        return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(arrays), held = 0;
    job.tensors = count / 2;
    if (count % 2 == 0 || !takes(&job.rule, job.tensors)) {
        PyErr_Format(PyExc_ValueError, "this rule takes another number of arrays");
    } else {
        while (held < count && !PyObject_GetBuffer(PyTuple_GET_ITEM(arrays, held), views + held, PyBUF_SIMPLE)) held++;
        if (held == count) result = check_and_work(&job, views, &old, &mark);
    }
    while (held) PyBuffer_Release(views + --held);
    PyBuffer_Release(&old), PyBuffer_Release(&mark);
    return result;
}

static PyObject *step(PyObject *module, PyObject *arguments) { return step_or_rehearse(arguments, 1); }

/* As step, but nothing is written to the targets, and the sources are always hashed. */
static PyObject *rehearse(PyObject *module, PyObject *arguments) { return step_or_rehearse(arguments, 0); }

/* The kernel fetches only what lies further on. */
static inline __attribute__((always_inline)) void fetch_start(const char *bytes, size_t size) {
    for (size_t at = 0; at < size && at < AHEAD_BYTES; at += sizeof(Line)) __builtin_prefetch(bytes + at);
}

/* All of the row is looked at before any of it is written. */
static int step_row(Job *job, ViewOf view_of, const Py_buffer *gradient, PyObject *steps, PyObject *const *written) {
    View view = {0};
    int sound = takes(&job->rule, job->tensors);
    for (int t = 0; sound && t < job->tensors; t++) {
        sound = view_of(written[t], &view) && is_of(&view, FLOAT, 32) && view.size == (size_t)gradient->len;
        job->from[t] = job->to[t] = (float *)view.bytes;
        fetch_start(view.bytes, view.size);
    }
    fetch_start(gradient->buf, (size_t)gradient->len);
    if (!sound || (steps != Py_None && !(view_of(steps, &view) && is_of(&view, FLOAT, 32))))
        return !PyErr_Occurred() && PyErr_Format(PyExc_ValueError, "these tensors cannot be stepped together");
    job->gradient = gradient->buf, job->count = gradient->len / (Py_ssize_t)sizeof(float);
    do_job(job);
    if (steps != Py_None) *(float *)view.bytes += 1;
    return 1;
}

/* step_small(_tensors.view_of, scale, (rules, gradients, counts of steps, weights, *moments)) takes tuples of one
 * length, of tensors that _tensors.counts has taken. It steps them in place, adds one to each count that is not None,
 * and hashes nothing. Call it only if usable() is true. */
static PyObject *step_small(PyObject *module, PyObject *arguments) {
    enum { RULES, GRADIENTS, STEPS, WRITTEN };
    Job job = {.stores = 1, .is_unhashed = 1};
    PyObject *capsule, *columns, *row[WRITTEN + MOST_TENSORS], *last_rule = NULL;
    if (!PyArg_ParseTuple(arguments, "OfO!", &capsule, &job.scale, &PyTuple_Type, &columns)) return NULL;
    ViewOf view_of = (ViewOf)PyCapsule_GetPointer(capsule, VIEW_NAME);
    if (!view_of) return NULL;
    job.tensors = PyTuple_GET_SIZE(columns) - WRITTEN;
    if (!are_columns(columns) || job.tensors < 1 || job.tensors > MOST_TENSORS)
        return PyErr_Format(PyExc_ValueError, "it takes a few tuples of one length");
    size_t done = 0;
    for (Py_ssize_t n = 0; n < PyTuple_GET_SIZE(PyTuple_GET_ITEM(columns, 0)); n++) {
        Py_buffer gradient;
        for (int at = 0; at < WRITTEN + job.tensors; at++) row[at] = PyTuple_GET_ITEM(PyTuple_GET_ITEM(columns, at), n);
        if (row[RULES] != last_rule && !read_rule(last_rule = row[RULES], &job.rule)) return NULL;
        if (PyObject_GetBuffer(row[GRADIENTS], &gradient, PyBUF_SIMPLE)) return NULL;
        int is_done = step_row(&job, view_of, &gradient, row[STEPS], row + WRITTEN);
        PyBuffer_Release(&gradient);
        if (!is_done) return NULL;
        take_breath(&done, (size_t)(job.count * job.tensors) * sizeof(float));
    }
    Py_RETURN_NONE;
}

__attribute__((target("avx2"))) static void copy_cold(char *to, const char *from, size_t size) {
    size_t at = -(uintptr_t)to % sizeof(Line);
    if (at > size) at = size;
    memcpy(to, from, at);
    for (; at + sizeof(Line) <= size; at += sizeof(Line)) {
        __builtin_prefetch((void *)((uintptr_t)(from + at) + AHEAD_BYTES));
        for (int half = 0; half < 2; half++)
            _mm256_stream_si256((__m256i *)(to + at) + half, _mm256_loadu_si256((const __m256i *)(from + at) + half));
    }
    memcpy(to + at, from + at, size - at);
    _mm_sfence();
}

/* copy(target, source) writes past the cache, which memcpy does only for one very large block. They must not
 * overlap. Call it only if usable() is true. */
static PyObject *copy(PyObject *module, PyObject *arguments) {
    Py_buffer to, from;
    if (!PyArg_ParseTuple(arguments, "w*y*", &to, &from)) return NULL;
    int is_sound = to.len == from.len;
    Py_BEGIN_ALLOW_THREADS;
    if (is_sound) copy_cold(to.buf, from.buf, (size_t)to.len);
    Py_END_ALLOW_THREADS;
    PyBuffer_Release(&to), PyBuffer_Release(&from);
    return is_sound ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "these arrays differ in length");
}

static PyObject *usable(PyObject *module, PyObject *unused) {
    return PyBool_FromLong(__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"));
}

static PyMethodDef methods[] = {
    {"step", step, METH_VARARGS, NULL}, {"rehearse", rehearse, METH_VARARGS, NULL},
    {"step_small", step_small, METH_VARARGS, NULL}, {"copy", copy, METH_VARARGS, NULL},
    {"usable", usable, METH_NOARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_steps", .m_methods = methods};

PyMODINIT_FUNC PyInit__steps(void) { return PyModuleDef_Init(&definition); }
