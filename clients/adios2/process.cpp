#include "process.h"

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <utility>

namespace headrace_adios2 {
namespace {

void check(headrace_status status) {
    if (status) throw Mistake(headrace_message());
}

// Says which kind a mistake is about.
template <class Work> void for_kind(const Kind &kind, int64_t step, Work work) {
    try {
        work();
    } catch (const Mistake &mistake) {
        throw Mistake("The kind " + quoted(kind.name) + " cannot go in at step " + std::to_string(step) +
                      ". " + mistake.what());
    }
}

std::vector<headrace_field> fields_of(const Fields &blocks) {
    std::vector<headrace_field> fields;
    fields.reserve(blocks.size());
    for (const auto &[name, block] : blocks) {
        headrace_field &field = fields.emplace_back();
        field.name = name.c_str();
        field.dtype = block.type.dtype;
        field.data = block.data;
        field.ndim = static_cast<int64_t>(block.count.size());
        std::copy(block.count.begin(), block.count.end(), field.shape);
        field.strides = (*block.strides).data();
    }
    return fields;
}

// What is put for a box that has a stand-in: enough fields to count its samples, and the bytes of all.
struct Outline {
    std::vector<headrace_field> fields;
    int64_t bytes = 0;

    Outline(const Box &stand_in, const Kind &kind) {
        std::vector<headrace_field> shared;
        for (const headrace_field &field : fields_of(stand_in.fields)) {
            if (kind.shares_field(field.name)) shared.push_back(field);
            else if (field.ndim && (fields.empty() || field.name == kind.match)) fields.push_back(field);
        }
        fields.insert(fields.end(), shared.begin(), shared.end());
        for (const auto &[name, block] : stand_in.fields) // a scalar is in each row, unless the kind is cut
            if (!kind.shares_field(name))
                bytes += block.bytes() * (!block.count.empty() ? 1 : stand_in.origin.empty() ? fields[0].shape[0] : 0);
    }
};

bool is_late(const Box &box) {
    auto has_late = [](const Fields &fields) {
        return std::any_of(fields.begin(), fields.end(), [](auto &field) { return field.second.is_late; });
    };
    return box.stand_in || has_late(box.fields) || has_late(box.particles);
}

int64_t longest_span(const Settings &settings) {
    int64_t span = 0;
    for (const Kind &kind : settings.kinds)
        span = std::max(span, kind.target_after * std::max<int64_t>(1, kind.targets));
    return span;
}

// A destructor or an exit handler may still end a step, so the producer must close after them all. Handlers
// run in reverse order, and the loader's, which calls this, is the oldest. One that is added now follows it.
__attribute__((destructor)) void close_last() {
    on_exit(
        [](int status, void *) {
            // A signal handler may call exit in the middle of a put. The feeder then sees a rank that died.
            std::unique_lock lock(Process::get().mutex, std::try_to_lock);
            if (lock) Process::get().close(status ? HEADRACE_ABORTED : HEADRACE_FINISHED);
            hr_await_errands_at_exit();
        },
        nullptr);
}

} // namespace

Process &Process::get() {
    static Process &process = *new Process; // never destroyed, since an engine may outlive other statics
    return process;
}

bool Process::heed_environment() {
    auto wanted = opened_for;
    for (const char *name : {"HEADRACE_RUN", "HEADRACE_MEMBER"})
        if (const char *value = std::getenv(name); value && *value) wanted[name] = value;
    bool is_another = (out || gave_up) && wanted != opened_for;
    if (is_another) {
        close(members_finish ? HEADRACE_FINISHED : HR_UNKNOWN);
        Process next;
        next.earlier_ranks = earlier_ranks + 1;
        next.turns = std::move(turns); // engines point into it
        for (auto &entry : next.turns) entry.second = Turns();
        *this = std::move(next);
    }
    opened_for = wanted;
    return is_another;
}

void Process::open(const Settings &settings) {
    lap(); // or the library, as it starts its own stopwatch, forgets the waits for a core so far
    if (!out) check(headrace_open(&out, nullptr, HEADRACE_ANY_RANK, nullptr));
    if (settings.reserve_mb > reserved_mb)
        check(headrace_reserve(out, (reserved_mb = settings.reserve_mb) * MB));
    hr_start(&stopwatch); // the library has counted its opening, and reserving is exempt from the deadline
}

void Process::lap() { spent_s += hr_lap(&stopwatch, &excused_s); }

void Process::close(headrace_ending how) {
    if (out) headrace_close(out, how);
}

void Process::give_up(const char *why) noexcept {
    if (gave_up) return;
    gave_up = true;
    std::fprintf(stderr, "headrace: %s This rank goes on, and hands over nothing more.\n", why);
    close(HEADRACE_ABORTED);
}

double Process::gathering_allowance_s(const Settings &settings) const {
    if (!out) return 0;
    // What is gathered must be copied once more, into the ring, so the second half of the time is kept for
    // that.
    double half_s = hr_deadline_s(out) / 2;
    // An engine whose kinds are not yet in the latest step may be about to add them, after another engine's.
    bool may_join = latest_step >= 0 &&
                    std::none_of(settings.kinds.begin(), settings.kinds.end(),
                                 [&](const Kind &kind) { return kinds_in_latest_step.count(kind.name); });
    return may_join ? std::min(half_s, hr_left_s(out)) : half_s;
}

// A rank sees only its own blocks, so it cannot tell what the others do in a step that comes again.
void Process::follow(const Frame &frame, int64_t step) {
    const auto &kinds = frame.settings.kinds;
    auto is_again = [&](const Kind &kind) { return intakes[kind.name].is_again(kind, frame, step); };
    if (std::any_of(kinds.begin(), kinds.end(), is_again))
        for (auto &entry : intakes) entry.second.go_back_to(step);
    for (const Kind &kind : kinds) intakes[kind.name].follow(step);
    for (const Kind &kind : kinds)
        if (frame.settings.repeated_step == Repeat::untold && intakes[kind.name].is_in_step())
            throw Mistake("Step " + std::to_string(step) + " comes again after the kind " + quoted(kind.name) +
                          " has gone in. Set the parameter `repeated_step` to attempt if the step is done again, "
                          "to part if this adds to it, or to by_io if each IO writes its part once an attempt.");
}

void Process::put_nothing(const Frame &frame, int64_t step) {
    follow(frame, step);
    for (const Kind &kind : frame.settings.kinds) intakes[kind.name].note_io(frame, false);
}

void Process::note_attributes(const Frame &frame) {
    for (const Kind &kind : frame.settings.kinds) intakes[kind.name].note_attributes(kind, frame);
}

void Process::note_io(const std::string &name, const Settings &settings) {
    std::string io = name;
    for (const Kind &kind : settings.kinds) io += '\0' + kind.name;
    if (first_io.empty()) first_io = io;
    has_other_ios |= io != first_io;
    members_finish = settings.members_finish;
}

void Process::note_file(bool opens) {
    open_files += opens ? 1 : -1;
    hr_note_rest(out, !open_files);
}

int64_t Process::counted_step(const Settings &settings) const {
    const std::string fix = "Set the parameter `step` to the variable that holds the simulation's step: ";
    if (has_other_ios) throw Mistake(fix + "several IOs use the plugin, and nothing else tells their steps apart.");
    if (hr_holds_steps_out(out))
        throw Mistake(fix + "the run holds steps out, and a restart would count other steps as those.");
    if (longest_span(settings) && !settings.may_count)
        throw Mistake(fix + "a pair must not span a rewind. If the simulation never goes back, set it to @count.");
    return static_cast<int64_t>(steps);
}

// The producer takes any earlier step for a rewind. It is one only if the series' own step has not gone on.
void Process::check_order(const Frame &frame, int64_t step, bool has_boxes) {
    const std::string &name = frame.settings.kinds[0].name;
    int64_t of_series = std::exchange(series_steps.try_emplace(name, -1).first->second, step);
    int64_t of_engine = std::exchange(frame.blocks.latest_step, step); // two series may have the same kinds
    if (!has_boxes) return;
    if (step < producers_step && step > (of_engine < 0 ? of_series : of_engine))
        throw Mistake("Close each iteration, or end each step, before any series or IO writes a later one: step " +
                      std::to_string(step) + " of the kind " + quoted(name) + " comes after another's step " +
                      std::to_string(producers_step) + ".");
    producers_step = step;
}

void Process::put(const Frame &frame, int64_t step) {
    follow(frame, step);
    note_attributes(frame);
    // All the gathering comes first, since the puts may use all the time that is left.
    std::vector<std::vector<Box>> boxes;
    for (const Kind &kind : frame.settings.kinds)
        for_kind(kind, step, [&] {
            boxes.push_back(intakes[kind.name].boxes(kind, frame, hr_rank_in_member(out)));
            intakes[kind.name].join_history(kind, frame, boxes.back());
            if (boxes.back().empty() || boxes.back()[0].is_none) return;
            headrace_declaration declaration = intakes[kind.name].declaration(kind);
            auto [first, is_new] = declared.try_emplace(kind.name, kind);
            if (first->second.cut() != kind.cut())
                throw Mistake("Cut and pair it alike in every IO, or give this IO a kind of its own.");
            if (!is_new) return check(hr_revise_attributes(out, kind.name.c_str(), declaration.attributes));
            lap();
            check(headrace_declare(out, kind.name.c_str(), &declaration));
            if (auto history = intakes[kind.name].missed_history())
                check(hr_note_missed_steps(out, kind.name.c_str(), *history));
        });
    check_order(frame, step, std::any_of(boxes.begin(), boxes.end(), [](auto &own) { return !own.empty(); }));
    Blocks &blocks = frame.blocks;
    double allowed_s = gathering_allowance_s(frame.settings);
    double gathering_s = allowed_s + blocks.bought_s() + hr_own_now_s() - blocks.stop_at;
    blocks.stop_at -= blocks.bought_s();
    double odds = blocks.turns->odds(blocks.effort); // boxes that are late beyond these lost in no draw
    blocks.turns->learn(std::exchange(blocks.effort, {}), gathering_s, allowed_s, step, longest_span(frame.settings));
    if (step != latest_step) kinds_in_latest_step.clear();
    latest_step = step;
    for (size_t at = 0; at < boxes.size(); at++) {
        const Kind &kind = frame.settings.kinds[at];
        kinds_in_latest_step.insert(kind.name);
        std::map<const Box *, Outline> outlines;
        auto late = static_cast<double>(std::count_if(boxes[at].begin(), boxes[at].end(), is_late));
        for (const Box &box : boxes[at]) {
            const Outline *outline =
                box.stand_in ? &outlines.try_emplace(box.stand_in, *box.stand_in, kind).first->second : nullptr;
            std::vector<headrace_field> fields = outline ? outline->fields : fields_of(box.fields);
            int64_t bytes = outline ? outline->bytes : 0;
            for (const headrace_field &field : fields_of(box.particles)) fields.push_back(field);
            for (const auto &entry : box.particles) bytes += outline ? entry.second.bytes() : 0;
            lap();
            hr_note_gathering(out, {spent_s, excused_s, is_late(box), box.identity, bytes,
                                    std::min(1 - odds, late / static_cast<double>(boxes[at].size())), box.is_none});
            for_kind(kind, step, [&] {
                check(headrace_put_part(out, step, kind.name.c_str(), box.is_first ? 0 : HEADRACE_NO_PART,
                                        box.origin.empty() ? nullptr : box.origin.data(),
                                        static_cast<int>(box.origin.size()), fields.data(),
                                        static_cast<int>(fields.size()), nullptr));
            });
            spent_s = excused_s = 0;
            hr_start(&stopwatch);
        }
    }
}

} // namespace headrace_adios2
