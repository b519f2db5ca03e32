#include "frame.h"

#include "internals.h"
#include "openpmd.h"

namespace headrace_adios2 {

const Names &Frame::attribute_paths() const {
    if (paths) return *paths;
    const std::string start = iteration.empty() ? "" : iteration + "/";
    paths.emplace();
    for (std::string path = start;;) {
        path = internals::next_attribute_path(io, path);
        if (path.empty() || !starts_with(path, start)) break;
        paths->push_back(path);
    }
    return *paths;
}

std::string Frame::root(const Kind &kind) const {
    return iteration.empty() ? "" : openpmd::root(io, iteration, kind);
}

Scalar Frame::scalar(const std::string &name, const Block *block) const {
    if (auto found = single_values.find(name); found != single_values.end()) {
        const ScalarPuts &puts = *found->second;
        if (!puts.unlike_first) return puts.values[0];
        if (block && block->among == static_cast<int64_t>(puts.values.size()))
            return puts.values[static_cast<size_t>(block->number)];
        std::string fix = name == settings.step ? "" : ", or one for each block, with arrays in one order";
        throw Mistake("Put one value of " + quoted(name) + " in a step" + fix + ": it has " +
                      std::to_string(puts.values.size()) + ", which differ.");
    }
    for (const std::string &path : {iteration + "/" + name, name, "/" + name})
        if (std::optional<Scalar> found = Attribute(io, path).scalar) return *found;
    throw Mistake("Write " + quoted(name) +
                  " on every rank, as a single value or as an attribute with one number.");
}

} // namespace headrace_adios2
