// Writes many blocks, variable by variable, under a clock that moves only as the plugin begins to read one.
//
//   clocked XML STEPS VARIABLES BLOCKS STRIDE WORK_S FREEZE_S EVERY COLD
//
// A block has 4 cells and starts STRIDE after the one before. To read it is WORK_S of work, and at the first
// the process is also frozen for FREEZE_S. One step in EVERY has all BLOCKS, and the others have one. It
// prints how many allocations the last step made. The first two of those with all BLOCKS take COLD times the
// work, as if for fresh pages.
#include <adios2.h>
#include <cstdarg>
#include <cstdlib>
#include <cstring>
#include <fcntl.h>
#include <iostream>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
#include <utility>

static double work_s, freeze_s, worked_s, frozen_s;
static size_t allocations;

void *operator new(size_t bytes) { return allocations++, std::malloc(bytes); }
void operator delete(void *memory) noexcept { std::free(memory); }
void operator delete(void *memory, size_t) noexcept { std::free(memory); }

extern "C" int clock_gettime(clockid_t clock, timespec *now) noexcept {
    static timespec began;
    if (clock != CLOCK_MONOTONIC && clock != CLOCK_THREAD_CPUTIME_ID)
        return syscall(SYS_clock_gettime, clock, now);
    if (!began.tv_sec) syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &began);
    double seconds = worked_s + (clock == CLOCK_MONOTONIC ? began.tv_sec + frozen_s : 0);
    *now = {time_t(seconds), long((seconds - time_t(seconds)) * 1e9)};
    return 0;
}

extern "C" ssize_t process_vm_readv(pid_t, const iovec *, unsigned long, const iovec *, unsigned long,
                                    unsigned long) noexcept {
    worked_s += work_s;
    frozen_s += std::exchange(freeze_s, 0);
    return 1;
}

// The real waits for a core have no place on this clock.
extern "C" int hide_waits(const char *path, int flags, ...) asm("open");
int hide_waits(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
    va_end(rest);
    return std::strstr(path, "schedstat") ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int main(int, char **argv) {
    const size_t steps = atoi(argv[2]), variables = atoi(argv[3]), blocks = atoi(argv[4]);
    const size_t stride = atoi(argv[5]), cells = 4, size = stride * (blocks - 1) + cells;
    adios2::ADIOS adios(argv[1]);
    adios2::IO io = adios.DeclareIO("output");
    std::vector<adios2::Variable<float>> all;
    for (size_t at = 0; at < variables; at++)
        all.push_back(io.DefineVariable<float>("v" + std::to_string(at), {size}, {0}, {cells}));
    adios2::Engine engine = io.Open("output.bp", adios2::Mode::Write);
    freeze_s = atof(argv[7]);
    for (size_t step = 0; step < steps; step++) {
        allocations = 0;
        work_s = atof(argv[6]) * (!step || step == size_t(atoi(argv[8])) ? atof(argv[9]) : 1);
        engine.BeginStep();
        for (auto &variable : all)
            for (size_t block = 0; block < (step % atoi(argv[8]) ? 1 : blocks); block++) {
                float values[cells];
                std::fill_n(values, cells, float(1000 * step + block));
                variable.SetSelection({{block * stride}, {cells}});
                engine.Put(variable, values);
            }
        engine.EndStep();
    }
    std::cout << allocations << std::endl;
    engine.Close();
}
