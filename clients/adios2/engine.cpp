// The ADIOS2 engine: it gathers the blocks of a step, and puts them at EndStep.
//
// No exception leaves it, and it waits for no other process, not even for another rank of the simulation.
#include <adios2/plugin/PluginEngineInterface.h>
#include <algorithm>
#include <atomic>
#include <cmath>
#include <thread>
#include <unordered_map>
#include <utility>

#include "internals.h"
#include "openpmd.h"
#include "process.h"

namespace headrace_adios2 {
namespace {

constexpr double MOST_PASSING_S = 1e-3;
constexpr size_t TIMED_PASSES = 1 << 12, TIMED_EVERY = 61; // the clock costs as much as a pass over a block

bool are_equal(const adios2::Dims &dims, bool is_column_major, const Axes &axes) {
    auto is_same = [](size_t dim, int64_t number) { return static_cast<int64_t>(dim) == number; };
    return is_column_major ? std::equal(dims.rbegin(), dims.rend(), axes.begin(), axes.end(), is_same)
                           : std::equal(dims.begin(), dims.end(), axes.begin(), axes.end(), is_same);
}

// It shares the memory of `like`, if they are equal.
Axes axes_of(const adios2::Dims &dims, bool is_column_major, const Axes &like) {
    if (are_equal(dims, is_column_major, like)) return like;
    return is_column_major ? Numbers(dims.rbegin(), dims.rend()) : Numbers(dims.begin(), dims.end());
}

// Whether `describe` would give a block that lies as the leader's next. It may say no in rare cases that do.
bool follows(const internals::Selection &put, const Written &variable, bool is_column_major) {
    const Block *next = variable.next_of_leader();
    if (!next || next->joined_axis >= 0 || !are_equal(put.count, is_column_major, next->count)) return false;
    if (put.shape_id == adios2::ShapeID::LocalArray) return next->shape.empty();
    const Numbers &starts = variable.leader->starts;
    size_t axes = put.count.size();
    if (put.start.size() != axes || starts.size() != axes * variable.leader->blocks.size()) return false;
    for (size_t axis = 0; axis < axes; axis++)
        if (static_cast<int64_t>(put.start[is_column_major ? axes - 1 - axis : axis]) !=
            starts[variable.followed * axes + axis])
            return false;
    return put.shape_id == adios2::ShapeID::GlobalArray && are_equal(put.shape, is_column_major, next->shape);
}

class Engine final : public adios2::plugin::PluginEngineInterface {
  public:
    using PluginEngineInterface::PluginEngineInterface;

    void Init() override {
        if (std::lock_guard lock(process.mutex); process.heed_environment()) flushed.clear();
        earlier_ranks = process.earlier_ranks;
        attempt([&] {
            static bool is_prepared = false;
            if (!std::exchange(is_prepared, true)) {
                internals::supply_missing_calls();
                internals::keep_between_step_pairs();
                internals::check_layout();
                knows_layout = true;
            }
            if (!is_writer())
                throw Mistake("Give the plugin only to an IO that writes: it has nothing to read.");
            process.open(Settings()); // so that the ledger also hears of a mistake in the settings
            process.note_file(is_open = true);
            process.open(settings = Settings(m_IO.Parameters()));
            process.note_io(m_IO.Name(), settings);
            blocks.turns = &process.turns[settings.kinds.empty() ? "" : settings.kinds[0].name];
        });
    }

    ~Engine() override {
        std::lock_guard lock(process.mutex);
        blocks.clear();
        flushed.erase(this);
    }

    adios2::StepStatus BeginStep(adios2::StepMode, float) override {
        if (!is_writer()) return adios2::StepStatus::EndOfStream;
        attempt([&] {
            if (std::exchange(was_begun, true))
                throw Mistake("Call EndStep before the next BeginStep: the two steps would arrive as one.");
        });
        return adios2::StepStatus::OK;
    }

    size_t CurrentStep() const override { return adios2_step; }
    size_t Steps() const override { return adios2_step; }

    void PerformPuts() override {
        attempt([&] {
            blocks.copy_borrowed();
            if (settings.keep_flushed) return;
            was_performed = true;
            if (!iterations.empty() && openpmd::is_series(m_IO)) flushed[this] = std::this_thread::get_id();
        });
    }

    void EndStep() override {
        attempt([&] { put_frames(); });
        std::lock_guard lock(process.mutex);
        was_begun = has_put = false;
        forget_frames();
        ended_early.clear();
        single_values.erase(settings.step);
        adios2_step++;
        process.steps++;
    }

    // A program need not use steps, or end its last one. That step counts as in ADIOS2's files, even if this
    // rank has no array in it: else the rank's later steps would have other numbers than its neighbours'.
    void DoClose(int) override {
        if (is_writer() && (was_begun || has_put || !adios2_step)) EndStep();
        std::lock_guard lock(process.mutex);
        if (std::exchange(is_open, false) && earlier_ranks == process.earlier_ranks) process.note_file(false);
    }

#define PUT(T)                                                                                               \
    void DoPutSync(adios2::Variable<T> variable, const T *data) override { put(variable, data, false); }     \
    void DoPutDeferred(adios2::Variable<T> variable, const T *data) override { put(variable, data, true); }
    ADIOS2_FOREACH_STDTYPE_1ARG(PUT)

#define PUT_SPAN(T)                                                                                          \
    void DoPut(adios2::Variable<T> variable, adios2::Variable<T>::Span &, bool fill, const T &value)         \
        override {                                                                                           \
        put_span(variable, fill ? &value : nullptr);                                                         \
    }
    ADIOS2_FOREACH_PRIMITIVE_STDTYPE_1ARG(PUT_SPAN)

  private:
    using Frames = std::multimap<int64_t, Frame>; // by step

    bool is_writer() const { return m_OpenMode == adios2::Mode::Write || m_OpenMode == adios2::Mode::Append; }

    // Does the work of one call from ADIOS2 against the step's clock, and turns any failure into giving up.
    template <class Work> void attempt(Work work, bool even_if_given_up = false) noexcept {
        std::lock_guard lock(process.mutex);
        if (process.has_given_up() && !even_if_given_up) return;
        hr_start(&process.stopwatch);
        Stopwatch call = process.stopwatch;
        try {
            double began = call.since - call.excused_s; // by hr_own_now_s
            double allowed_s = process.gathering_allowance_s(settings);
            blocks.may_buy_s = std::max(0.0, allowed_s - 2 * passing_s);
            blocks.stop_at = began - process.spent_s + passing_s + allowed_s + blocks.bought_s();
            if (earlier_ranks != process.earlier_ranks)
                process.give_up("Close each of a member's files before one opens with another HEADRACE_MEMBER.");
            if (!process.has_given_up() || even_if_given_up) work();
        } catch (const std::exception &error) {
            process.give_up(error.what());
        }
        process.lap();
        spent_s += hr_lap(&call, &excused_s);
    }

    void forget_frames() {
        blocks.clear();
        iterations.clear();
        flushed.erase(this);
        known.clear();
        passed = nullptr;
        passes = 0;
        process.spent_s = std::max(0.0, process.spent_s - std::exchange(spent_s, 0)); // if no put took it
        process.excused_s = std::max(0.0, process.excused_s - std::exchange(excused_s, 0));
        passing_s = 0;
        step_id = ++step_ids;
    }

    // openPMD-api's default is to end no ADIOS2 step until a file closes, with PerformPuts after each
    // iteration. So iterations that have been performed end when a flush begins with a later one. That holds
    // for all of the process's files and series, since they share a producer, whose steps must not go back.
    void end_iterations_before(const std::string &variable) {
        if (has_put && !was_performed) return;
        bool have_ended = false;
        attempt([&] {
            was_performed = false;
            if (flushed.empty()) return;
            flushed.erase(this);
            if (!openpmd::is_series(m_IO)) return;
            std::optional<int64_t> next = openpmd::number_in(openpmd::iteration_of(variable));
            if (!next) return;
            for (const std::string &iteration : iterations)
                if (openpmd::number_in(iteration).value_or(*next) >= *next) return;
            have_ended = !iterations.empty();
            Frames frames;
            end_early(*next, frames);
            put_in_order(frames, *next);
        });
        std::lock_guard lock(process.mutex);
        if (have_ended) forget_frames();
    }

    // Moves the iterations before `step` into `frames`.
    void end_early(int64_t step, Frames &frames) {
        for (const std::string &iteration : std::set(iterations))
            if (int64_t number = openpmd::number_in(iteration).value_or(step); number < step) {
                frames.emplace(number, frame_of(iteration));
                ended_early.insert(iterations.extract(iteration));
                known.clear();
                passed = nullptr;
            }
    }

    // Puts the frames, and among them what other engines have flushed of iterations before `step`.
    void put_in_order(Frames &frames, int64_t step) {
        std::vector<Engine *> emptied;
        for (const auto &[other, thread] : flushed) {
            // No lock guards the IO of a series that another thread writes.
            bool is_same_series = other->blocks.turns == blocks.turns;
            if (other == this || (thread != std::this_thread::get_id() && !is_same_series)) continue;
            other->blocks.stop_at = blocks.stop_at - process.gathering_allowance_s(settings) +
                                    process.gathering_allowance_s(other->settings);
            other->end_early(step, frames);
            if (other->iterations.empty()) emptied.push_back(other);
        }
        for (const auto &[number, frame] : frames) process.put(frame, number);
        for (Engine *other : emptied) other->forget_frames();
    }

    // Notes which iteration the variable is in. Returns whether any kind needs it.
    bool is_needed(const std::string &variable) {
        std::string iteration = openpmd::is_series(m_IO) ? openpmd::iteration_of(variable) : "";
        bool is_taken = std::any_of(settings.kinds.begin(), settings.kinds.end(), [&](const Kind &kind) {
            return !name_in_kind(m_IO, iteration, kind, variable).empty();
        });
        if (!ended_early.count(iteration)) iterations.insert(iteration);
        else if (is_taken)
            throw Mistake("Write all of an iteration before the next is flushed: " + quoted(variable) +
                          " comes after its iteration has gone in. Or set `keep_flushed`, and close each.");
        return is_taken;
    }

    // What these iterations have of the variable so far, or null if no kind needs it.
    Written *find(const std::string &variable) {
        if (auto found = known.find(variable); found != known.end()) return found->second;
        Written *written = is_needed(variable) ? &blocks.by_variable[variable] : nullptr;
        if (written) {
            std::string iteration = openpmd::is_series(m_IO) ? openpmd::iteration_of(variable) : "";
            written->name = variable;
            // Every box needs a shared array, and may need any block of particles, so those have no turns.
            written->is_spared = std::any_of(settings.kinds.begin(), settings.kinds.end(), [&](const Kind &one) {
                std::string name = name_in_kind(m_IO, iteration, one, variable);
                return !name.empty() && (one.has_domain || one.shares(name) || !one.species_of(name).empty());
            });
        }
        return known[variable] = written;
    }

    [[noreturn]] static void refuse_value(const std::string &value, const Kind &kind) {
        throw Mistake(quoted(value) + " is a single value: name it among the `scalars` of the kind " +
                      quoted(kind.name) + ", and `take` only arrays.");
    }

    // A single value reaches a sample only as a scalar, so a kind that names it in `take` would go without.
    // But a global one that only lies in a group, such as `particles/count`, is none of that group's arrays.
    void check_not_taken(const std::string &value, bool is_global) {
        if (!checked_values.insert(value).second) return;
        std::string iteration = openpmd::is_series(m_IO) ? openpmd::iteration_of(value) : "";
        for (const Kind &kind : settings.kinds) {
            std::string name = name_in_kind(m_IO, iteration, kind, value);
            if (name.empty() || settings.brings_as_scalar(kind, value)) continue;
            for (const std::string &wanted : kind.take) {
                if (!is_under(name, wanted)) continue;
                if (!is_global || !iteration.empty() || is_under(wanted, name)) refuse_value(value, kind);
                if (!kind.optional) in_groups.push_back({value, wanted, &kind});
            }
        }
    }

    // At a step's end, by when a kind that is not optional has defined its arrays.
    void check_groups() {
        if (in_groups.empty()) return;
        const auto variables = m_IO.AvailableVariables();
        for (const InGroup &one : std::exchange(in_groups, {}))
            if (std::none_of(variables.begin(), variables.end(), [&](const auto &entry) {
                    return is_under(entry.first, one.group) && entry.second.at("SingleValue") != "true";
                }))
                refuse_value(one.value, *one.kind);
    }

    // ADIOS2's default engine takes such a block at once though its Put is deferred. Programs rely on that.
    template <class T> static bool is_taken_at_once(const adios2::Variable<T> &variable) {
        return !internals::selection(&variable).memory_count.empty() || !variable.Operations().empty();
    }

    // As in ADIOS2's files, a step keeps each Put of a local value, and the last of a global value or cell.
    void keep_scalar(const internals::Selection &put, const Scalar &value) {
        const std::string &name = put.name;
        own_scalars.insert(name);
        std::shared_ptr<ScalarPuts> &puts = single_values[name];
        bool is_again = put.shape_id == adios2::ShapeID::GlobalValue ||
                        (put.shape_id == adios2::ShapeID::GlobalArray && puts && puts->start == put.start);
        auto last_differs = [&] {
            return std::memcmp(puts->values.back().bytes, puts->values[0].bytes, sizeof value.bytes) != 0;
        };
        if (!puts || puts->step_id != step_id || (is_again && puts->values.size() == 1)) {
            puts = std::make_shared<ScalarPuts>(ScalarPuts{step_id, {}, {}});
        } else if (is_again) {
            puts->unlike_first -= last_differs();
            puts->values.pop_back();
        }
        puts->start = put.start;
        puts->values.push_back(value);
        puts->unlike_first += last_differs();
        for (const Kind &kind : settings.kinds)
            if (name != settings.step && std::count(kind.scalars.begin(), kind.scalars.end(), name))
                process.scalars[kind.name][name] = puts;
    }

    Block describe(const Type &type, const internals::Selection &put, const void *data, bool is_span,
                   const Block &like) {
        bool reversed = internals::is_column_major(m_IO), is_part = !is_span && !put.memory_count.empty();
        Block block{type, {}, {}, axes_of(put.count, reversed, like.count), {}};
        block.strides =
            strides_of(type, is_part ? axes_of(put.memory_count, reversed, {}) : block.count, like.strides);
        block.data = static_cast<const char *>(data);
        block.is_borrowed = !is_span;
        Axes first = is_part ? axes_of(put.memory_start, reversed, {}) : Axes();
        for (size_t axis = 0; axis < first.size(); axis++) block.data += first[axis] * block.strides[axis];
        bool is_global = put.shape_id == adios2::ShapeID::GlobalArray;
        if (is_global) block.shape = axes_of(put.shape, reversed, like.shape);
        if (is_global && put.start.size() == put.count.size())
            block.start = axes_of(put.start, reversed, like.start);
        else block.start = axes_of(adios2::Dims(put.count.size()), reversed, like.start);
        if (put.shape_id == adios2::ShapeID::JoinedArray) {
            auto joined = std::find(put.shape.begin(), put.shape.end(), adios2::JoinedDim);
            block.joined_axis =
                static_cast<int>(reversed ? put.shape.end() - joined - 1 : joined - put.shape.begin());
        }
        return block;
    }

    // The short way, for a block that there is no time for and that lies as an earlier variable's. It only
    // computes, so if it takes long the rank was frozen or had no core. Of very many, a few are timed for all.
    bool pass_over(const internals::Selection &put, bool is_deferred) {
        std::lock_guard lock(process.mutex);
        if (process.has_given_up() || !blocks.is_short()) return false;
        size_t stands_for = passes < TIMED_PASSES ? 1 : passes % TIMED_EVERY ? 0 : TIMED_EVERY;
        double began = stands_for ? now_s() : 0;
        if (!passed || passed->name != put.name) {
            auto found = known.find(put.name);
            passed = found == known.end() ? nullptr : found->second;
        }
        if (!passed || !follows(put, *passed, internals::is_column_major(m_IO))) return false;
        if (!blocks.pass_over(*passed, is_deferred)) return false;
        passes++;
        if (!stands_for) return true;
        double elapsed_s = now_s() - began, weight = static_cast<double>(stands_for);
        double own_s = std::min(elapsed_s, MOST_PASSING_S / weight);
        for (double *sum : {&spent_s, &process.spent_s, &passing_s}) *sum += weight * own_s;
        for (double *sum : {&excused_s, &process.excused_s}) *sum += elapsed_s - own_s;
        return true;
    }

    template <class T> void put(const adios2::Variable<T> &variable, const T *data, bool is_deferred) {
        if (!knows_layout) return; // the rank has given up
        const internals::Selection put = internals::selection(&variable);
        const std::string &name = put.name;
        end_iterations_before(name);
        if (pass_over(put, is_deferred)) return;
        attempt([&] {
            has_put = true;
            adios2::ShapeID shape = put.shape_id;
            bool is_value = shape == adios2::ShapeID::GlobalValue || shape == adios2::ShapeID::LocalValue;
            bool is_scalar = settings.is_scalar(name);
            if (is_value || is_scalar) check_not_taken(name, shape == adios2::ShapeID::GlobalValue);
            if (is_scalar) {
                if (!type_of<T>().dtype || (!is_value && variable.SelectionSize() != 1))
                    throw Mistake("Name as `step` or among `scalars` only a single number, not " +
                                  quoted(name) + ".");
                keep_scalar(put, Scalar::of(type_of<T>(), data));
            } else if (Written *written = is_value ? nullptr : find(name)) {
                blocks.add(*written, describe(type_of<T>(), put, data, false, blocks.likely_next(*written)),
                           is_deferred && !is_taken_at_once(variable));
            }
        });
    }

    // The simulation writes to a span whatever has become of the producer, so it always gets its memory.
    template <class T> void put_span(const adios2::Variable<T> &variable, const T *value) {
        auto work = [&] {
            has_put = true;
            if (!knows_layout) return;
            size_t size = variable.SelectionSize();
            char *memory = blocks.buffers.take(static_cast<int64_t>(size * sizeof(T)));
            internals::lend(variable, memory, step_id);
            if (value) fill(memory, size * sizeof(T), value, sizeof(T), process.has_given_up() ? INFINITY : blocks.stop_at);
            if (settings.is_scalar(variable.Name()))
                throw Mistake("Put " + quoted(variable.Name()) + " as a value, and not as a span.");
            if (Written *written = process.has_given_up() ? nullptr : find(variable.Name()))
                blocks.add(*written,
                           describe(type_of<T>(), internals::selection(&variable), memory, true,
                                    blocks.likely_next(*written)),
                           true);
        };
        end_iterations_before(variable.Name());
        attempt(work, true);
    }

    void put_frames() {
        check_groups();
        Frames frames;
        int64_t latest = 0; // of the simulation's own steps: the plugin's count says nothing of iterations
        for (const std::string &iteration : iterations) {
            if (iteration.empty() && openpmd::is_series(m_IO)) continue; // its own arrays, as the table of ranks
            int64_t step = step_of(frame_of(iteration));
            frames.emplace(step, frame_of(iteration));
            if (!iteration.empty() || !settings.step.empty()) latest = std::max(latest, step);
        }
        put_in_order(frames, latest);
        if (!frames.empty()) return;
        Frame bare = frame_of(openpmd::is_series(m_IO) ? openpmd::latest_iteration(m_IO) : "");
        bare.is_bare = true;
        if (settings.kinds[0].has_domain && is_a_step(bare)) return process.put(bare, step_of(bare));
        process.note_attributes(bare);
        if (single_values.count(settings.step)) process.put_nothing(frame_of(""), step_of(frame_of("")));
    }

    // Whether a frame with no array is one of the simulation's steps. A series may end with one that is not.
    bool is_a_step(const Frame &bare) const {
        if (bare.iteration.empty()) return settings.step.empty() || single_values.count(settings.step);
        bool is_numbered = openpmd::number_in(bare.iteration) || Attribute(m_IO, bare.iteration + "/snapshot").scalar;
        return is_numbered && step_of(bare) != blocks.latest_step;
    }

    Frame frame_of(const std::string &iteration) {
        for (const Kind &kind : settings.kinds)
            for (const auto &[name, value] : process.scalars[kind.name])
                if (!own_scalars.count(name)) single_values[name] = value;
        return {m_IO, settings, blocks, single_values, adios2_step, iteration};
    }

    int64_t step_of(const Frame &frame) const {
        if (!frame.iteration.empty()) return openpmd::iteration_number(m_IO, frame.iteration);
        if (settings.step.empty()) return process.counted_step(settings);
        Scalar step = frame.scalar(settings.step);
        if (!step.type.as_integer)
            throw Mistake("Name as `step` an integer, not " + quoted(settings.step) + ".");
        return step.type.as_integer(step.bytes);
    }

    inline static bool knows_layout = false;
    inline static std::atomic<size_t> step_ids{0};
    // The engines whose iterations have all been performed and not yet ended, and in which thread.
    inline static auto &flushed = *new std::map<Engine *, std::thread::id>;
    Process &process = Process::get();
    size_t earlier_ranks = 0; // as it opened
    bool is_open = false;
    Settings settings;
    Blocks blocks;
    std::set<std::string>
        iterations; // that this step has arrays of; "" stands for a step that is not openPMD's
    std::set<std::string> ended_early; // iterations of this step that have gone in before its end
    bool was_performed = false;        // whether PerformPuts has come since the last Put
    std::unordered_map<std::string, Written *> known; // what `find` has found
    Written *passed = nullptr;                        // of those, the last that `pass_over` looked for
    size_t passes = 0;                                // in this step
    SingleValues single_values;
    std::set<std::string> own_scalars; // the rest are as another of the kind's engines last wrote them
    std::set<std::string> checked_values;
    struct InGroup {
        std::string value, group;
        const Kind *kind;
    };
    std::vector<InGroup> in_groups; // global values whose groups must have an array too
    bool was_begun = false; // whether this step has had its BeginStep
    bool has_put = false;   // or any Put
    size_t adios2_step = 0;
    size_t step_id = ++step_ids; // unlike adios2_step, it differs between the engines that an IO has had
    double spent_s = 0;          // in this engine's calls of this step
    double excused_s = 0;        // likewise
    double passing_s = 0; // of `spent_s`. It is not taken from the copying, or the last variables would get none.
};

} // namespace
} // namespace headrace_adios2

// An ADIOS2 that was built with MPI may pass a communicator as well, which is not needed.
extern "C" adios2::plugin::PluginEngineInterface *EngineCreate(adios2::IO io, const std::string &name,
                                                               const adios2::Mode mode) {
    // Another copy of ADIOS2 would crash on any engine that we returned. This is the plugin's only exception,
    // and is what Open also does if it cannot find the plugin.
    if (!headrace_adios2::internals::is_in_our_adios2(__builtin_return_address(0)))
        throw std::runtime_error(
            "headrace: This program has an ADIOS2 of its own inside it, as openPMD-api's wheel "
            "has. Build it against the plugin's ADIOS2, or use `headrace bridge`.");
    return new headrace_adios2::Engine(io, name, mode);
}

extern "C" void EngineDestroy(adios2::plugin::PluginEngineInterface *engine) { delete engine; }
