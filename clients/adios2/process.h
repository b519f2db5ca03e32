// The one producer of this process, which all its engines share.
//
// A program may have an IO for fields and another for particles, or open a new file for each step. It is one
// rank all the same, so the producer opens with the first engine, and closes only as the process exits: as
// finished if the exit status is 0, and otherwise as aborted. An engine may be used that late, so nothing
// static in the plugin may have a destructor.
//
// But a driver may run one member after another. An engine that opens for another member begins a new rank,
// and nothing shows how the last one ended.
#pragma once
#include <mutex>

#include "intake.h"

namespace headrace_adios2 {

class Process {
  public:
    static Process &get();

    inline static std::mutex &mutex = *new std::mutex; // held in every call from ADIOS2
    size_t steps = 0; // that all its engines have ended

    // The engines' own time that the producer has not been told of. The next put counts it towards its step.
    double spent_s = 0, excused_s = 0;
    Stopwatch stopwatch{}; // during a call: for what is not yet in those
    void lap();            // adds it

    // By kind, the latest of its scalars. They hold in the kind's next file too, and in its other IOs.
    std::map<std::string, SingleValues> scalars;

    std::map<std::string, Turns> turns; // by an IO's first kind, since they too outlast its files

    // If the environment names another member or run now, it closes this rank and forgets it, and returns true.
    bool heed_environment();
    size_t earlier_ranks = 0;

    void open(const Settings &settings);
    void close(headrace_ending how);

    // Says why on standard error, and closes the producer as aborted. Nothing is put after this.
    void give_up(const char *why) noexcept;
    bool has_given_up() const { return gave_up; }

    // How long an engine with these settings may spend in a step before its first put.
    double gathering_allowance_s(const Settings &settings) const;

    // The step for an IO that names none: `steps`. It is a Mistake where that count would mislead.
    int64_t counted_step(const Settings &settings) const;
    void note_io(const std::string &name, const Settings &settings); // as each engine opens
    void note_file(bool opens);                                      // or closes

    void put(const Frame &frame, int64_t step);
    void put_nothing(const Frame &frame, int64_t step);  // in place of `put`, if the step has no array
    void note_attributes(const Frame &frame);            // likewise

  private:
    void follow(const Frame &frame, int64_t step);
    void check_order(const Frame &frame, int64_t step, bool has_boxes);

    headrace *out = nullptr;
    std::map<std::string, std::string> opened_for; // the variables that name its run and member
    bool gave_up = false;
    bool members_finish = false; // as the latest engine's settings say
    int64_t open_files = 0;
    std::map<std::string, Intake> intakes;
    std::map<std::string, Kind> declared;
    int64_t reserved_mb = 0, latest_step = -1;
    std::set<std::string> kinds_in_latest_step;
    int64_t producers_step = -1;                 // the latest that had any box
    std::map<std::string, int64_t> series_steps; // the latest, by an IO's first kind
    std::string first_io;                        // its name and its kinds'
    bool has_other_ios = false;
};

} // namespace headrace_adios2
