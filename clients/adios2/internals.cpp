#include "internals.h"

#include <algorithm>
#include <array>
#include <dlfcn.h>
#include <link.h>
#include <map>
#include <optional>
#include <set>
#include <sys/mman.h>
#include <unistd.h>
#include <utility>

#include "common.h"

// ADIOS2's library exports these functions, and no installed header declares them.
namespace adios2::core {
class Engine {
  public:
    bool BetweenStepPairs() const;
};
class AttributeBase;
class IO {
  public:
    const std::map<std::string, std::unique_ptr<AttributeBase>> &GetAttributes() const noexcept;
};
} // namespace adios2::core

namespace headrace_adios2::internals {
namespace {

using adios2::Dims;

// The first members of core::IO.
struct CoreIO {
    void *adios;
    std::shared_ptr<void> group;
    std::string name, language;
    adios2::ArrayOrdering order;
};

// core::VariableBase. Members that are of no use here stand together by their types.
struct CoreVariableBase {
    void *virtual_table;
    std::string name;
    adios2::DataType type;
    size_t item_bytes;
    bool writes_data;
    adios2::MemorySpace memory_space;
#if defined(ADIOS2_HAVE_KOKKOS) || defined(ADIOS2_HAVE_GPU_SUPPORT)
    adios2::ArrayOrdering layouts[2];
#endif
    adios2::ShapeID shape_id;
    size_t block;
    adios2::SelectionType selection;
    bool is_single_value;
    Dims shape, start, count, memory_start, memory_count;
    bool for_readers[4];
    std::vector<void *> operations;
    size_t steps_and_positions[6];
    void *engine;
    adios2::Accuracy accuracies[2];
    std::map<int, int> by_step[2];
    std::set<int> prefixed[2];
    bool has_constant_shape;
    unsigned deferred;
};

// core::Span<T>. It asks its engine for the address of its `position`.
template <class T> struct CoreSpan {
    size_t statistics[2]; // only file engines use these, so the first holds the step
    size_t position;
    int buffer;
    T value;
    const void *engine;
    size_t size;
};

// The first members of core::Variable<T>.
template <class T> struct CoreVariable {
    CoreVariableBase base;
    T *data, statistics[3];
    std::vector<void *> blocks;
    std::map<size_t, CoreSpan<T>> spans;
};

// Each object of the public API is one pointer to its core object.
template <class Core> Core &core_of(const void *object) { return **static_cast<Core *const *>(object); }

// An engine for spans only, whose every virtual function says that a position is itself the address.
const void *span_engine() {
    using Function = size_t (*)(void *engine, int buffer, size_t position);
    static std::array<Function, 1024> table;
    static const Function *engine = table.data();
    if (!table[0]) table.fill([](void *, int, size_t position) { return position; });
    return &engine;
}

void *plugin_engine_table() { return dlsym(RTLD_DEFAULT, "_ZTVN6adios26plugin12PluginEngineE"); }

void do_nothing() {}

Mistake unknown_adios2() {
    return Mistake(
        "Use ADIOS2 2.12, and build the plugin against it: the objects of this one, " ADIOS2_VERSION_STR
        ", are not laid out as the plugin expects.");
}

size_t slots_in(void *table) {
    Dl_info library;
    ElfW(Sym) *symbol = nullptr;
    bool found = dladdr1(table, &library, reinterpret_cast<void **>(&symbol), RTLD_DL_SYMENT) && symbol;
    return found ? symbol->st_size / sizeof(void *) : 0;
}

// Where a table of virtual functions has the function with this symbol.
std::optional<size_t> slot_of(void *table, const char *name) {
    void *function = dlsym(RTLD_DEFAULT, name);
    auto **first = static_cast<void **>(table), **end = first + slots_in(table);
    void **slot = function ? std::find(first, end, function) : end;
    return slot == end ? std::optional<size_t>() : static_cast<size_t>(slot - first);
}

bool replace(void **slot, void *function) {
    auto page_bytes = static_cast<uintptr_t>(sysconf(_SC_PAGESIZE));
    void *page = reinterpret_cast<void *>(reinterpret_cast<uintptr_t>(slot) / page_bytes * page_bytes);
    // The page stays writable, since it may also hold ADIOS2's variables.
    if (mprotect(page, page_bytes, PROT_READ | PROT_WRITE)) return false;
    *slot = function;
    return true;
}

// Finds the byte of an engine that BetweenStepPairs() reads, by asking it of memory with one byte set.
size_t between_steps_offset() {
    alignas(std::max_align_t) std::array<char, 1024> engine{};
    for (size_t offset = 0; offset < engine.size(); engine[offset++] = 0) {
        engine[offset] = 1;
        if (reinterpret_cast<const adios2::core::Engine *>(engine.data())->BetweenStepPairs()) return offset;
    }
    throw unknown_adios2();
}

// A plugin is never shown ADIOS2's own object for its engine, which has that flag. These stand before the
// calls that are.
size_t step_flag_at;
adios2::StepStatus (*real_begin_step)(char *engine, adios2::StepMode, float);
void (*real_end_step)(char *engine);

adios2::StepStatus begin_step(char *engine, adios2::StepMode mode, float timeout_s) {
    adios2::StepStatus status = real_begin_step(engine, mode, timeout_s);
    engine[step_flag_at] = status == adios2::StepStatus::OK;
    return status;
}

void end_step(char *engine) {
    real_end_step(engine);
    engine[step_flag_at] = false;
}

// There are three Puts for each type. None has over four arguments, each of which fits a register.
constexpr size_t MOST_PUTS = 64;
using PutCall = void (*)(char *engine, void *, void *, void *, void *);
std::array<PutCall, MOST_PUTS> real_puts;

template <size_t Number> void put(char *engine, void *one, void *two, void *three, void *four) {
    engine[step_flag_at] = true;
    real_puts[Number](engine, one, two, three, four);
}

template <size_t... Number> std::array<PutCall, MOST_PUTS> put_wrappers(std::index_sequence<Number...>) {
    return {put<Number>...};
}

} // namespace

bool is_in_our_adios2(const void *address) {
    Dl_info theirs, ours;
    return dladdr(address, &theirs) && dladdr(plugin_engine_table(), &ours) &&
           theirs.dli_fbase == ours.dli_fbase;
}

std::string next_attribute_path(const adios2::IO &io, const std::string &after) {
    const auto &attributes = core_of<adios2::core::IO>(&io).GetAttributes();
    auto next = attributes.upper_bound(after);
    return next == attributes.end() ? "" : next->first;
}

void check_layout() {
    adios2::ADIOS adios;
    adios2::IO rows = adios.DeclareIO("rows"),
               columns = adios.DeclareIO("columns", adios2::ArrayOrdering::ColumnMajor);
    rows.SetEngine("NullCore");
    auto variable = rows.DefineVariable<double>("x", {5}, {1}, {3});
    variable.SetMemorySelection({{2}, {7}});
    adios2::Engine engine = rows.Open("nothing", adios2::Mode::Write);
    auto span = engine.Put(variable);
    // Each test follows a pointer only after the one before it has shown that there is one.
    auto &core = core_of<CoreVariable<double>>(&variable);
    double memory[3];
    bool fits = is_column_major(columns) && !is_column_major(rows) && core.base.memory_start.size() == 1 &&
                core.base.memory_count.size() == 1 && core.spans.size() == 1 && core.spans.count(0) &&
                core.spans[0].size == 3;
    Selection put = selection(&variable);
    fits = fits && put.memory_start == Dims{2} && put.memory_count == Dims{7} && put.shape == Dims{5} &&
           put.start == Dims{1} && put.count == Dims{3} && put.shape_id == variable.ShapeID() &&
           put.name == "x";
    if (fits) lend(variable, reinterpret_cast<char *>(memory), 0);
    fits = fits && &span[2] == &memory[2];
    rows.DefineAttribute<int>("one", 1);
    const auto &attributes = core_of<adios2::core::IO>(&rows).GetAttributes();
    fits = fits && attributes.size() == 1 && attributes.begin()->first == "one";
    engine.Close();
    if (!fits) throw unknown_adios2();
}

void supply_missing_calls() {
    void **table = static_cast<void **>(plugin_engine_table());
    for (const char *name : {"_ZN6adios24core6Engine5FlushEi",
                             "_ZN6adios24core6Engine15DoPutStructSyncERNS0_14VariableStructEPKv",
                             "_ZN6adios24core6Engine19DoPutStructDeferredERNS0_14VariableStructEPKv"})
        if (auto slot = slot_of(table, name)) replace(table + *slot, reinterpret_cast<void *>(do_nothing));
    // The linker gives all empty functions one address, so this one's slot is found in an engine that has it.
    auto slot = slot_of(dlsym(RTLD_DEFAULT, "_ZTVN6adios24core6engine9BP5WriterE"),
                        "_ZN6adios24core6engine9BP5Writer16PerformDataWriteEv");
    void *perform_puts = dlsym(RTLD_DEFAULT, "_ZN6adios26plugin12PluginEngine11PerformPutsEv");
    if (!slot || !perform_puts || !replace(table + *slot, perform_puts)) throw unknown_adios2();
}

void keep_between_step_pairs() {
    step_flag_at = between_steps_offset();
    void **table = static_cast<void **>(plugin_engine_table());
    auto begin = slot_of(table, "_ZN6adios26plugin12PluginEngine9BeginStepENS_8StepModeEf"),
         end = slot_of(table, "_ZN6adios26plugin12PluginEngine7EndStepEv");
    if (!begin || !end) throw unknown_adios2();
    real_begin_step = reinterpret_cast<decltype(real_begin_step)>(table[*begin]);
    real_end_step = reinterpret_cast<decltype(real_end_step)>(table[*end]);
    if (!replace(table + *begin, reinterpret_cast<void *>(begin_step)) ||
        !replace(table + *end, reinterpret_cast<void *>(end_step)))
        throw unknown_adios2();
    auto wrappers = put_wrappers(std::make_index_sequence<MOST_PUTS>());
    size_t count = 0;
    for (size_t slot = 0; slot < slots_in(table) && count < MOST_PUTS; slot++) {
        Dl_info function;
        if (!dladdr(table[slot], &function) || !function.dli_sname) continue;
        std::string name = function.dli_sname;
        if (!starts_with(name, "_ZN6adios26plugin12PluginEngine") || name.find("DoPut") == name.npos)
            continue;
        real_puts[count] = reinterpret_cast<PutCall>(table[slot]);
        if (!replace(table + slot, reinterpret_cast<void *>(wrappers[count++]))) throw unknown_adios2();
    }
    if (!count) throw unknown_adios2();
}

bool is_column_major(const adios2::IO &io) {
    return core_of<CoreIO>(&io).order == adios2::ArrayOrdering::ColumnMajor;
}

Selection selection(const void *variable) {
    const auto &core = core_of<CoreVariableBase>(variable);
    return {core.name,  core.shape_id,     core.shape,       core.start,
            core.count, core.memory_start, core.memory_count};
}

template <class T> void lend(const adios2::Variable<T> &variable, char *memory, size_t step) {
    // For a plugin, ADIOS2 files every span of a variable under the key 0, and reuses one that is there. So
    // each moves to a key of its own, which keeps its address, and those of earlier steps are forgotten.
    auto &spans = core_of<CoreVariable<T>>(&variable).spans;
    auto node = spans.extract(0);
    if (node.empty()) return;
    if (!spans.empty() && spans.begin()->second.statistics[0] != step) spans.clear();
    node.key() = spans.size() + 1;
    node.mapped().statistics[0] = step;
    node.mapped().position = reinterpret_cast<size_t>(memory);
    node.mapped().size = variable.SelectionSize();
    node.mapped().engine = span_engine();
    spans.insert(std::move(node));
}

#define INSTANTIATE(T) template void lend(const adios2::Variable<T> &, char *, size_t);
ADIOS2_FOREACH_PRIMITIVE_STDTYPE_1ARG(INSTANTIATE)

} // namespace headrace_adios2::internals
