#include "core/planner/channels/seat/fading_reference.h"

#include <algorithm>
#include <cmath>
#include <complex>
#include <map>
#include <numbers>
#include <random>

namespace layercast {
namespace {

constexpr double kTurn = 2 * std::numbers::pi;
constexpr double kBandMhz = 9;

struct Tap {
  double ns;
  double db;
};

// clang-format off
const std::map<std::string, std::vector<Tap>> kTaps{
    {"flat", {{0, 0}}},
    {"tdl-a30", {{0, -15.5}, {10, 0}, {15, -5.1}, {20, -5.1}, {25, -9.6}, {50, -8.2}, {65, -13.1},
                 {75, -11.5}, {105, -11}, {135, -16.2}, {150, -16.6}, {290, -26.2}}},
    {"tdl-b100", {{0, 0}, {10, -2.2}, {20, -0.6}, {30, -0.6}, {35, -0.3}, {45, -1.2}, {55, -5.9},
                  {120, -2.2}, {170, -0.8}, {245, -6.3}, {330, -7.5}, {480, -7.1}}},
    {"tdl-c300", {{0, -6.9}, {65, 0}, {70, -7.7}, {190, -2.5}, {195, -2.4}, {200, -9.9}, {240, -8},
                  {325, -6.6}, {520, -7.1}, {1045, -13}, {1510, -14.2}, {2595, -16}}}};
// clang-format on

using Row = std::vector<float>;
template <typename T>
using Columns = std::vector<std::vector<T>>;

// Columns whose outer products add up to the covariance (Cholesky's method with pivots).
Columns<std::complex<double>> factors_of(std::size_t size, const auto& covariance) {
  Columns<std::complex<double>> columns;
  std::vector<double> left(size, 1);
  for (auto most = left.begin(); *most > 1e-5; most = std::ranges::max_element(left)) {
    const std::size_t pivot = most - left.begin();
    const double root = std::sqrt(*most);
    std::vector<std::complex<double>> column(size);
    for (std::size_t at = 0; at < size; ++at) {
      column[at] = covariance(at, pivot);
      for (const auto& earlier : columns) column[at] -= earlier[at] * std::conj(earlier[pivot]);
      column[at] /= root;
      left[at] -= std::norm(column[at]);
    }
    columns.push_back(column);
  }
  return columns;
}

// A complex row for each slot.
struct Field {
  explicit Field(std::size_t slots) : re(slots), im(slots) {}

  void add(std::complex<double> factor, const Row& its_re, const Row& its_im) {
    const auto x = static_cast<float>(factor.real());
    const auto y = static_cast<float>(factor.imag());
    for (std::size_t slot = 0; slot < re.size(); ++slot) {
      re[slot] += x * its_re[slot] - y * its_im[slot];
      im[slot] += x * its_im[slot] + y * its_re[slot];
    }
  }

  Row re;
  Row im;
};

class Reference {
 public:
  Reference(const ReferenceLink& link, const std::vector<double>& ms)
      : link_(link), slots_(ms.size()), subbands_(link.profile == "flat" ? 1 : 50) {
    for (const auto& column : factors_of(slots_, [&](std::size_t one, std::size_t other) {
           return j0(kTurn * link.doppler_hz * (ms[one] - ms[other]) / 1000);
         })) {
      Row& row = in_time_.emplace_back();
      for (const std::complex<double> each : column) row.push_back(static_cast<float>(each.real()));
    }
    in_band_ = factors_of(subbands_, [&](double one, double other) {
      std::complex<double> sum;
      double all = 0;
      for (const auto [ns, db] : kTaps.at(link.profile)) {
        all += std::pow(10, db / 10);
        sum += std::polar(std::pow(10, db / 10),
                          -kTurn * (one - other) * kBandMhz / subbands_ * ns / 1000);
      }
      return sum / all;
    });
    in_space_ = factors_of(link.antennas, [&](std::size_t one, std::size_t other) {
      return one == other ? 1 : link.correlation;
    });
  }

  std::size_t packets_heard() {
    const auto beta = static_cast<float>(1 / (-1.26 * std::log(1 - link_.code_rate)));
    const auto mean = static_cast<float>(std::pow(10, link_.margin_db / 10) / link_.antennas /
                                         (link_.rician_k + 1));
    const Columns<Field> antennas = draw_antennas();
    // As multiples of the threshold.
    Row effective(slots_);
    Row power(slots_);
    Field field(slots_);
    for (std::size_t band = 0; band < subbands_; ++band) {
      std::ranges::fill(power, 0);
      for (const std::vector<Field>& parts : antennas) {
        std::ranges::fill(field.re, std::sqrt(link_.rician_k));
        std::ranges::fill(field.im, 0);
        for (std::size_t part = 0; part < parts.size(); ++part)
          field.add(in_band_[part][band], parts[part].re, parts[part].im);
        for (std::size_t slot = 0; slot < slots_; ++slot)
          power[slot] += mean * (field.re[slot] * field.re[slot] + field.im[slot] * field.im[slot]);
      }
      for (std::size_t slot = 0; slot < slots_; ++slot)
        effective[slot] +=
            subbands_ == 1 ? power[slot] : std::exp(-std::min(power[slot] / beta, 80.0F));
    }
    return std::ranges::count_if(effective, [&](double sum) {
      const double db = 10 * std::log10(subbands_ == 1 ? sum : -beta * std::log(sum / subbands_));
      return std::generate_canonical<float, 24>(engine_) >= 1 / (1 + 9 * std::pow(9, db / 0.26));
    });
  }

 private:
  // For each antenna, the paths that in_band_ mixes.
  Columns<Field> draw_antennas() {
    Columns<Field> antennas(link_.antennas, std::vector(in_band_.size(), Field(slots_)));
    for (const auto& mix : in_space_) {
      for (std::size_t part = 0; part < in_band_.size(); ++part) {
        Field path(slots_);
        for (const Row& row : in_time_) {
          const float x = normal_(engine_);
          const float y = normal_(engine_);
          for (std::size_t slot = 0; slot < slots_; ++slot) {
            path.re[slot] += x * row[slot];
            path.im[slot] += y * row[slot];
          }
        }
        for (std::size_t antenna = 0; antenna < antennas.size(); ++antenna)
          antennas[antenna][part].add(mix[antenna], path.re, path.im);
      }
    }
    return antennas;
  }

  ReferenceLink link_;
  std::size_t slots_;
  std::size_t subbands_;
  std::vector<Row> in_time_;
  Columns<std::complex<double>> in_band_;
  Columns<std::complex<double>> in_space_;
  std::mt19937_64 engine_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::normal_distribution<float> normal_{0, std::numbers::sqrt2_v<float> / 2};
};

}  // namespace

double reference_failure(const ReferenceLink& link, const std::vector<double>& ms,
                         std::size_t needed, std::size_t paths) {
  Reference reference(link, ms);
  double failures = 0;
  for (std::size_t path = 0; path < paths; ++path)
    failures += reference.packets_heard() < needed ? 1 : 0;
  return failures / static_cast<double>(paths);
}

}  // namespace layercast
