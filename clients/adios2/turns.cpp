#include "turns.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace headrace_adios2 {
namespace {

constexpr double GOLDEN = 0.6180339887498949;
constexpr double SILVER = 0.4142135623730951;
constexpr double MOST_BOUGHT = 0.7; // of the gathering's time, by any number of halvings
constexpr double MARGIN = 0.8;     // to run out may cost every sample its last variable
constexpr double SPANS_A_TURN = 4; // so that most of a turn's samples meet their targets
constexpr double LIGHT = 0.5;      // of what fits, since a heavy step may copy that much in vain
constexpr double GROWTH = 1.25;    // of one light step over those before it

} // namespace

double Effort::bought_part() const { return MOST_BOUGHT * (1 - std::pow(0.7, halvings)); }

bool Turns::has_turn(int64_t number, int halvings) const {
    if (halvings && std::fmod(kept_half + SILVER * static_cast<double>(number), 1) * (1 << halvings) >= 1) return false;
    auto from = static_cast<int64_t>(first * static_cast<double>(places));
    return granted == places || (number % places * stride + places - from) % places < granted;
}

double Turns::odds(const Effort &effort) const {
    if (!effort.halvings && may_be_light(effort.asked_bytes)) return 1;
    return static_cast<double>(granted) / static_cast<double>(places) / (1 << effort.halvings);
}

void Turns::learn(const Effort &effort, double spent_s, double allowed_s, int64_t step, int64_t span) {
    if (effort.asked_bytes <= 0) return;
    // The first heavy steps have fresh pages to touch, so a far smaller step may go by its own speed.
    double own_bytes = spent_s > 0 ? std::min(heavy_bytes, effort.copied_bytes * allowed_s / spent_s) : 0;
    if (!effort.ran_out && effort.asked_bytes <= LIGHT * std::max(fitting_bytes, own_bytes)) {
        // It says nothing of heavy steps.
        light_bytes = std::max(light_bytes, GROWTH * effort.asked_bytes);
        return;
    }
    double share = static_cast<double>(granted) / static_cast<double>(places);
    double passed = static_cast<double>(std::max<int64_t>(1, step - std::min(step, latest_step)));
    double turned = span ? std::min(1.0, passed / SPANS_A_TURN / static_cast<double>(span)) : 1;
    first = std::fmod(first + share * turned, 1);
    kept_half = std::fmod(kept_half + GOLDEN, 1);
    // One slow step says little: the first has fresh pages to touch.
    bool is_short = share < 1 || (ran_out && effort.ran_out);
    if (effort.copied_bytes > 0 && spent_s > 0) {
        fitting_bytes = effort.copied_bytes * allowed_s / spent_s;
        light_bytes = std::min(light_bytes, GROWTH * LIGHT * fitting_bytes);
        bool fits = fitting_bytes >= effort.asked_bytes;
        if (is_short) share = fits ? 1 : (MARGIN * fitting_bytes - light_bytes) / effort.asked_bytes;
    }
    heavy_bytes = effort.asked_bytes;
    if (share >= 1 && !effort.ran_out) fitting_bytes = light_bytes = heavy_bytes = 0;
    places = effort.most_puts;
    granted = std::max<int64_t>(1, std::llround(share * static_cast<double>(places)));
    stride = std::llround(GOLDEN * static_cast<double>(places)); // so that a turn's blocks lie all over
    while (std::gcd(stride, places) != 1) stride++;
    ran_out = effort.ran_out;
    latest_step = step;
}

} // namespace headrace_adios2
