#include "description.h"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <cstdio>
#include <tuple>

#include "openpmd.h"

namespace headrace_adios2 {
namespace {

constexpr size_t FIELD_BYTES = 56 * 1024, STREAM_BYTES = 4 * 1024;
constexpr size_t MOST_ADDITIONS = 5, MOST_NOTICES = 16;
const std::string &STREAM = *new std::string("/"); // the owner of those that belong to no field

bool gives_meaning(std::string name) {
    name.erase(0, name.rfind('/') + 1);
    for (char &letter : name) letter |= 0x20;
    for (size_t at = 0; (at = name.find("unit", at)) != name.npos; at++)
        if (name[at + 4] != 'y') return true; // `immunity` is no unit
    return starts_with(name, "grid") || name == "position";
}

// Whether one of the stream's own attributes is about the kind's values, and not another group's.
bool is_about(const std::string &path, const Kind &kind, const std::set<std::string> &fields) {
    size_t name_at = path.rfind('/') + 1;
    std::string group = path.substr(0, name_at), name = path.substr(name_at);
    auto is_in_group = [&](const std::string &field) { return is_under(field, group); };
    if (group.find_first_not_of('/') == group.npos || std::any_of(fields.begin(), fields.end(), is_in_group) ||
        std::any_of(kind.scalars.begin(), kind.scalars.end(), is_in_group))
        return true;
    for (const char *plain : {"unit", "units", "unitSI", "gridSpacing", "gridGlobalOffset", "gridUnitSI"})
        if (name == plain) return kind.take.empty();
    return false;
}

bool is_single(const Attribute &attribute) {
    return std::all_of(attribute.numbers.begin(), attribute.numbers.end(), [](double number) {
        return std::abs(number) < 1e38 && number == static_cast<float>(number);
    });
}

// Codes work a spacing out again, from the ends of a window that has moved.
bool is_rounding(adios2::IO io, const std::string &path, const Attribute &was, const Attribute &now) {
    if (!was.is_real || !now.is_real || was.json.empty() || now.json.empty()) return false;
    if (was.numbers.size() != now.numbers.size()) return false;
    std::vector<double> scales;
    if (size_t name_at = path.rfind('/') + 1; path.substr(name_at) == "gridGlobalOffset") // it may be 0
        scales = Attribute(io, path.substr(0, name_at) + "gridSpacing").numbers;
    if (scales.size() != was.numbers.size()) scales = was.numbers;
    double rounding = std::sqrt(is_single(was) && is_single(now) ? double{FLT_EPSILON} : DBL_EPSILON);
    for (size_t at = 0; at < scales.size(); at++)
        if (std::abs(now.numbers[at] - was.numbers[at]) > std::abs(scales[at]) * rounding) return false;
    return true;
}

std::string zeros(size_t count) {
    std::string json;
    while (count--) json += json.empty() ? "0.0" : ",0.0";
    return "[" + json + "]";
}

// Of a mesh, or of a species in `particles`.
std::string record_in(const Kind &kind, const std::string &component) {
    if (kind.species_of(component).empty()) return record_of(component);
    return component.substr(0, component.find('/', component.find('/') + 1));
}

bool takes_from(const Kind &kind, const std::string &record) {
    return kind.take.empty() || std::any_of(kind.take.begin(), kind.take.end(),
                                            [&](const auto &name) { return record_of(name) == record; });
}

} // namespace

void Description::note(const Kind &kind, const Frame &frame) {
    adios2::IO io = frame.io;
    bool is_openpmd = !frame.iteration.empty();
    const std::string root = frame.root(kind);
    steps++;
    // A scalar is in each sample instead, and may differ between an ensemble's members.
    auto note_streams = [&](const std::string &path, const std::string &name) {
        if (!frame.settings.is_scalar(name)) note(io, path, STREAM, name);
    };
    for (const std::string &path : is_openpmd ? openpmd::series_attributes(frame.iteration) : Names())
        if (!io.AttributeType(path).empty()) note_streams(path, path.substr(path.rfind('/') + 1));
    for (const std::string &path : frame.attribute_paths()) {
        size_t name_at = path.rfind('/') + 1;
        if (is_openpmd) {
            std::string owner = openpmd::in_particles(io, frame.iteration, kind, path.substr(0, name_at - 1)),
                        name = path.substr(name_at);
            if (!owner.empty() && name != "value" && name != "shape") note(io, path, owner, name);
        }
        if (!starts_with(path, root)) continue;
        std::string owner = name_at > root.size() ? path.substr(root.size(), name_at - 1 - root.size()) : "",
                    name = path.substr(name_at);
        if (is_openpmd) {
            if (name != "value" && name != "shape" && takes_from(kind, record_of(owner)) && kind.species_of(owner).empty())
                note(io, path, owner, name);
        } else if (!variables.count(owner) && io.VariableType(owner).empty()) {
            note_streams(path, path);
        } else {
            variables.insert(owner);
            heard[STREAM].erase(path); // its variable may have been defined since
            if (kind.takes(owner)) note(io, path, owner, name);
        }
    }
}

void Description::note(adios2::IO io, const std::string &path, const std::string &owner,
                       const std::string &name) {
    auto &own = heard[owner];
    auto found = own.find(name);
    if (found == own.end()) {
        own.emplace(name, Heard{Attribute(io, path), "", steps});
        return;
    }
    Heard &one = found->second;
    one.noted_in = steps;
    bool is_unit = gives_meaning(name) && !one.is_dropped;
    if (!is_unit && (!one.other.empty() || one.first.json.size() > FIELD_BYTES)) return; // it is never given
    Attribute now(io, path);
    one.other.clear();
    if (now.json == one.first.json || (is_unit && is_rounding(io, path, one.first, now))) return;
    if (is_unit && !one.is_given) one.first = now;
    else one.other = now.json.empty() ? "null" : now.json;
}

void Description::check_unit(const std::string &owner, const std::string &name, const Heard &unit) const {
    if (unit.other.empty()) return;
    std::string change = ": it was " + unit.first.json + ", and is now " + unit.other + ".";
    if (owner == STREAM) throw Mistake("Keep steady " + quoted(name) + ", or name it among `scalars`" + change);
    throw Mistake((name == "gridGlobalOffset" ? "Set `moving` for " : "Keep steady ") +
                  quoted(owner + "/" + name) + change);
}

const std::string &Description::of_step(const Kind &kind, const Frame &frame,
                                        const std::set<std::string> &fields) {
    bool is_openpmd = !frame.iteration.empty();
    std::map<Key, std::string> now;
    std::set<Key> changed, added, unfit;
    std::set<std::string> owners;
    auto take = [&](const std::string &owner, const std::string &field, bool is_in_si) {
        owners.insert(field);
        for (auto &[name, one] : heard[owner]) {
            // Outside openPMD an attribute holds until it is written again, also in another IO.
            if ((is_openpmd && one.noted_in != steps) || (is_in_si && name == "unitSI")) continue;
            std::string &value = now[{field, name}];
            if (kind.moving && name == "gridGlobalOffset") { // it is in each sample's position instead
                value = zeros(one.first.numbers.size());
                continue;
            }
            one.is_dropped |= owner == STREAM && !one.other.empty() && !is_about(name, kind, fields);
            if (gives_meaning(name) && !one.is_dropped) check_unit(owner, name, one);
            one.is_given = true;
            if (!one.other.empty()) changed.insert({field, name});
            // Of one that has no room, enough to show that.
            value = one.other.empty() ? one.first.json.substr(0, FIELD_BYTES) : "";
        }
        if (is_in_si) now[{field, "unitSI"}] = "1.0";
    };
    take(STREAM, STREAM, false);
    for (const std::string &field : fields) {
        if (openpmd::is_offset(kind, field)) continue;
        bool is_in_si = fields.count(openpmd::offset_of(kind, field)) ||
                        (is_openpmd && record_in(kind, field) == kind.species_of(field) + "/position");
        if (is_openpmd) take(record_in(kind, field), kind.renamed(field), is_in_si);
        take(field, kind.renamed(field), is_in_si); // a component's own override its record's
    }
    for (const auto &[key, value] : now) {
        if (!wanted.count(key)) added.insert(key);
        if (value.empty()) unfit.insert(key);
    }
    if (!added.empty() && ++additions > MOST_ADDITIONS) {
        tell(kind, "lacks ", added, ", since new attributes keep coming: write all in the first step.");
        for (const Key &key : added) now.erase(key);
    }
    if (now == wanted && !json.empty()) return json;
    tell(kind, "has None for ", changed, ", which changed: name a number among `scalars` to have each step's.");
    tell(kind, "has None for ", unfit, ", which JSON cannot carry: write UTF-8, or finite real numbers.");
    wanted = std::move(now);
    write_shortest(kind, owners);
    return json;
}

// As many as fit. A program may attach its whole input file.
void Description::write_shortest(const Kind &kind, const std::set<std::string> &owners) {
    std::vector<std::tuple<size_t, Key, std::string>> by_size;
    std::set<Key> left_out;
    for (const auto &[key, value] : wanted) {
        std::string name = json_of(key.second), member = name + ":" + (value.empty() ? "null" : value);
        if (hr_is_json_object(("{" + name + ":0}").c_str())) by_size.emplace_back(member.size() + 1, key, member);
        else left_out.insert(key);
    }
    std::sort(by_size.begin(), by_size.end());
    size_t field_bytes = 0, stream_bytes = 0;
    for (const std::string &owner : owners) field_bytes += owner.size() + 6;
    std::map<std::string, std::string> members;
    for (const auto &[size, key, member] : by_size) {
        if (key.first == STREAM ? (stream_bytes += size) > STREAM_BYTES : (field_bytes += size) > FIELD_BYTES)
            left_out.insert(key);
        else members[key.first] += (members[key.first].empty() ? "" : ",") + member;
    }
    tell(kind, "has no room for the attributes ", left_out, ".");
    json.clear();
    for (const std::string &owner : owners)
        json += (json.empty() ? "{" : ",") + json_of(owner) + ":{" + members[owner] + "}";
    json += "}";
}

void Description::tell(const Kind &kind, const char *before, const std::set<Key> &keys, const char *after) {
    if (notices == MOST_NOTICES) return;
    std::set<std::string> paths;
    for (const Key &key : keys)
        if (told.insert(key).second) paths.insert(key.first == STREAM ? key.second : key.first + "/" + key.second);
    if (paths.empty()) return;
    notices++;
    std::fprintf(stderr, "headrace: The kind %s %s%s%s\n", quoted(kind.name).c_str(), before,
                 listed(paths).c_str(), after);
}

} // namespace headrace_adios2
