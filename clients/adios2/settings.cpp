#include "settings.h"

#include <algorithm>
#include <charconv>
#include <sstream>

namespace headrace_adios2 {
namespace {

const std::string &KINDS = *new std::string("kinds.");

std::string stripped(const std::string &text, const char *ends = " \t\r\n") {
    size_t first = text.find_first_not_of(ends);
    return first == text.npos ? "" : text.substr(first, text.find_last_not_of(ends) + 1 - first);
}

// ADIOS2 has only text for a parameter's value. A list has commas between its items.
struct Parameter {
    std::string key, text;

    [[noreturn]] void refuse(const std::string &wanted) const {
        throw Mistake("Give the parameter " + key + " as " + wanted + ", not " + quoted(text) + ".");
    }

    Names names() const {
        Names items;
        std::istringstream stream(text + ','); // or getline would pass over an empty last item
        for (std::string item; std::getline(stream, item, ',');) items.push_back(stripped(item));
        if (std::count(items.begin(), items.end(), ""))
            refuse("items with a comma between each two (in quotes, if the program splits them at spaces)");
        return items;
    }

    std::string name() const {
        if (stripped(text).empty() || text.find(',') != text.npos) refuse("one name");
        return stripped(text);
    }

    bool is(const std::string &word) const {
        if (stripped(text) != word) refuse(word);
        return true;
    }

    Repeat repeat() const {
        if (stripped(text) == "attempt") return Repeat::attempt;
        if (stripped(text) == "part") return Repeat::part;
        if (stripped(text) != "by_io") refuse("attempt, part or by_io");
        return Repeat::by_io;
    }

    Numbers numbers(int64_t least) const {
        Numbers numbers;
        for (const std::string &item : names()) {
            const char *end = item.data() + item.size();
            auto [stop, error] = std::from_chars(item.data(), end, numbers.emplace_back());
            if (stop != end || error != std::errc() || numbers.back() < least || numbers.back() > MAX_COUNT)
                refuse("whole numbers of " + std::to_string(least) + " or more");
        }
        return numbers;
    }

    // openPMD-api turns JSON's true and false into 1 and 0.
    Numbers flags() const {
        Numbers flags;
        for (const std::string &item : names()) {
            flags.push_back(item == "true" || item == "1");
            if (!flags.back() && item != "false" && item != "0") refuse("true or false");
        }
        return flags;
    }

    // None for `global`.
    Numbers domain() const {
        if (stripped(text) == "global") return {};
        if (text.find_first_of("0123456789") == text.npos) refuse("global, or a size for each axis");
        return numbers(1);
    }

    int64_t one(const Numbers &numbers) const {
        if (numbers.size() > 1) refuse("one value");
        return numbers[0];
    }

    std::map<std::string, std::string> pairs() const {
        std::map<std::string, std::string> pairs;
        for (const std::string &item : names()) {
            size_t equals = item.find('=');
            std::string old = stripped(item.substr(0, equals)), name = stripped(item.substr(equals + 1));
            if (std::count(item.begin(), item.end(), '=') != 1 || old.empty() || name.empty() ||
                !pairs.emplace(old, name).second)
                refuse("a list of OLD = NEW, with commas, and each OLD once");
        }
        return pairs;
    }
};

void set(Kind &kind, const std::string &word, const Parameter &given) {
    if (word == "take") kind.take = given.names();
    else if (word == "scalars") kind.scalars = given.names();
    else if (word == "shared") kind.shared = given.names();
    else if (word == "particles") kind.particles = given.names();
    else if (word == "skips_empty") kind.skips_empty = given.one(given.flags());
    else if (word == "weight") kind.weight = given.name();
    else if (word == "max_weight") kind.max_weight = given.one(given.numbers(1));
    else if (word == "species") kind.species = given.name();
    else if (word == "rename") kind.rename = given.pairs();
    else if (word == "optional") kind.optional = given.one(given.flags());
    else if (word == "moving") kind.moving = given.one(given.flags());
    else if (word == "local") kind.local = given.one(given.flags());
    else if (word == "tile") kind.tile = given.numbers(1);
    else if (word == "domain") kind.domain = given.domain(), kind.has_domain = true;
    else if (word == "coarsen") kind.coarsen = given.one(given.numbers(1));
    else if (word == "axes") kind.axes = given.numbers(-HEADRACE_MAX_AXES);
    else if (word == "halo") kind.halo = given.numbers(0);
    else if (word == "ghosts") kind.ghosts = given.numbers(0);
    else if (word == "periodic") kind.periodic = given.flags();
    else if (word == "edge") kind.repeats_edge = given.is("repeat");
    else if (word == "bunch") kind.bunch = given.one(given.numbers(1));
    else if (word == "target_after") kind.target_after = given.one(given.numbers(1));
    else if (word == "targets") kind.targets = given.one(given.numbers(1));
    else if (word == "match") kind.match = given.name();
    else
        throw Mistake(
            "Correct the parameter " + given.key +
            ": after kinds.NAME. comes take, scalars, species, rename, optional, moving, local, tile, axes, "
            "domain, coarsen, halo, ghosts, periodic, edge, bunch, target_after, targets, match, shared, "
            "particles, skips_empty, weight or max_weight.");
}

void complete_particles(Kind &kind, const std::string &start) {
    if (kind.skips_empty && kind.particles.empty()) throw Mistake("Give " + start + "skips_empty only with `particles`.");
    if (kind.particles.empty()) return;
    if (kind.local || kind.bunch || !kind.species.empty())
        throw Mistake("Give " + start + "particles only to a mesh of global arrays: leave out `local`, `bunch` and " +
                      "`species`.");
    std::set<std::string> named;
    for (const std::string &entry : kind.particles) {
        std::string species = record_of(entry);
        if (species.empty() || entry.back() == '/' || !named.insert(species).second)
            throw Mistake("Name each species once in " + start + "particles: as `electrons` for openPMD, and " +
                          "otherwise with the array of its cells, as `e/cell`.");
        kind.cells_fields += (kind.cells_fields.empty() ? "" : ",") + kind.renamed(kind.cells_of(species));
    }
    auto is_species = [&](const std::string &name) { return !kind.species_of(name).empty(); };
    if (!kind.take.empty() && std::all_of(kind.take.begin(), kind.take.end(), is_species))
        throw Mistake("Name a mesh in " + start + "take, for the `particles` to lie in.");
    if (std::any_of(kind.shared.begin(), kind.shared.end(), is_species))
        throw Mistake("Name no array of a species in " + start + "shared.");
    for (const auto &[name, renamed] : kind.rename)
        if (kind.species_of(name) != kind.species_of(renamed))
            throw Mistake("Keep a species' name before its own fields, and no others: " + start + "rename makes " +
                          quoted(name) + " into " + quoted(renamed) + ".");
}

// The C client checks the rest, when the kind is declared.
void complete(Kind &kind) {
    std::string start = KINDS + kind.name + ".";
    if (kind.tile.empty()) kind.tile = kind.domain;
    size_t axes = kind.tile.empty() && kind.has_domain ? kind.axes.size() : kind.tile.size();
    std::string with_tile = kind.has_domain ? " only with a `tile` or `axes`." : " only with a `tile`.";
    if (kind.coarsen > 1 && !kind.has_domain) throw Mistake("Give " + start + "coarsen only with a `domain`.");
    if (!kind.domain.empty() && kind.domain.size() != axes)
        throw Mistake("Give " + start + "domain a size for each axis of the `tile`, or set it to global.");
    if (kind.has_domain && (kind.moving || kind.local || kind.bunch || !kind.species.empty()))
        throw Mistake("Give " + start + "domain only to a mesh that stays where it is: leave out `moving`, " +
                      "`local`, `bunch` and `species`.");
    if (axes > HEADRACE_MAX_AXES) throw Mistake("Give " + start + "tile at most 8 axes.");
    if ((axes || kind.moving) && (kind.bunch || !kind.species.empty()))
        throw Mistake("Give the kind " + quoted(kind.name) +
                      " `tile` and `moving` for meshes, or `bunch` and `species` for particles, not both.");
    for (auto [word, values] : {std::pair{"halo", &kind.halo},
                                {"ghosts", &kind.ghosts},
                                {"periodic", &kind.periodic},
                                {"axes", &kind.axes}}) {
        if (!values->empty() && !axes) throw Mistake("Give " + start + word + with_tile);
        if (values != &kind.axes && values->size() <= 1)
            *values = Numbers(axes, values->empty() ? 0 : values->front());
        if (!values->empty() && values->size() != axes)
            throw Mistake("Give " + start + word + " a value for each axis of the `tile`.");
    }
    if (kind.repeats_edge && !axes) throw Mistake("Give " + start + "edge" + with_tile);
    if (kind.weight.empty() != !kind.max_weight) throw Mistake("Give " + start + "weight and `max_weight` together.");
    if (kind.max_weight) {
        if (!std::count(kind.scalars.begin(), kind.scalars.end(), kind.weight)) kind.scalars.push_back(kind.weight);
        kind.rename[kind.weight] = "weight";
    }
    complete_particles(kind, start);
    for (const std::string &name : kind.shared) {
        if (!kind.take.empty()) kind.take.push_back(name);
        kind.shared_fields += (kind.shared_fields.empty() ? "" : ",") + kind.renamed(name);
    }
    if (!kind.species.empty() && kind.target_after && kind.match.empty()) kind.match = kind.renamed("id");
}

} // namespace

bool is_under(const std::string &array, const std::string &wanted) {
    return starts_with(stripped(array, "/") + "/", stripped(wanted, "/") + "/");
}

bool Kind::takes(const std::string &array) const {
    const std::string own = species_of(array);
    bool is_openpmd = std::count(particles.begin(), particles.end(), own);
    if (is_openpmd && is_under(array, own + "/particlePatches")) return false;
    if (std::any_of(take.begin(), take.end(), [&](const auto &wanted) { return is_under(array, wanted); }))
        return true;
    if (own.empty()) return take.empty();
    if (is_openpmd ? is_under(array, own + "/position") || is_under(array, own + "/positionOffset")
                   : array == cells_of(own))
        return true;
    return std::none_of(take.begin(), take.end(), [&](const auto &wanted) { return species_of(wanted) == own; });
}

std::string Kind::species_of(const std::string &array) const {
    for (const std::string &entry : particles)
        if (record_of(entry) == record_of(array)) return record_of(entry);
    return "";
}

std::string Kind::cells_of(const std::string &its_species) const {
    for (const std::string &entry : particles)
        if (starts_with(entry, its_species + "/")) return entry;
    return its_species + "/cell";
}

bool Kind::shares(const std::string &array) const { return std::count(shared.begin(), shared.end(), array); }

bool Kind::shares_field(const std::string &field) const {
    return std::any_of(shared.begin(), shared.end(), [&](const auto &array) { return renamed(array) == field; });
}

std::string Kind::renamed(const std::string &field) const {
    return rename.count(field) ? rename.at(field) : field;
}

Settings::Settings(const std::map<std::string, std::string> &parameters) {
    std::map<std::string, Kind> by_name;
    for (const auto &[key, text] : parameters) {
        Parameter given{key, text};
        size_t dot = key.rfind('.');
        if (key == "step") step = given.name();
        else if (key == "repeated_step") repeated_step = given.repeat();
        else if (key == "members_finish") members_finish = given.one(given.flags());
        else if (key == "reserve_mb") reserve_mb = given.one(given.numbers(0));
        else if (key == "keep_flushed") keep_flushed = given.one(given.flags());
        else if (starts_with(key, KINDS) && dot > KINDS.size())
            set(by_name[key.substr(KINDS.size(), dot - KINDS.size())], key.substr(dot + 1), given);
        // Other parameters are left alone, since programs set some for the engine that they expect. None has
        // a dot.
        else if (dot != key.npos) throw Mistake("Write the parameter " + key + " as kinds.NAME.WORD.");
    }
    if ((may_count = step == "@count")) step.clear();
    if (by_name.empty()) throw Mistake("Say what to take, with a parameter such as kinds.fields.take.");
    for (auto &[name, kind] : by_name) {
        kind.name = name;
        complete(kind);
        auto is_single = [&, &own = kind](const auto &wanted) { return brings_as_scalar(own, wanted); };
        if (!kind.take.empty() && std::all_of(kind.take.begin(), kind.take.end(), is_single))
            throw Mistake("Name an array in " + KINDS + name + ".take: single values alone make no sample.");
        kinds.push_back(kind);
    }
    std::stable_partition(kinds.begin(), kinds.end(), [](const Kind &kind) { return kind.has_domain; });
}

bool Settings::brings_as_scalar(const Kind &kind, const std::string &variable) const {
    return variable == step || std::count(kind.scalars.begin(), kind.scalars.end(), variable);
}

bool Settings::is_scalar(const std::string &variable) const {
    return std::any_of(kinds.begin(), kinds.end(),
                       [&](const Kind &kind) { return brings_as_scalar(kind, variable); });
}

} // namespace headrace_adios2
