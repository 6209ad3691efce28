// Row r is the sum of the cells by Horner's rule with the factor 2^r, in GF(256). So making it needs only
// doubling, which any CPU does for 16 bytes at once.
#include "kernel/bulk/parity.h"

#include <cstring>

namespace wick::kernel {
namespace {

using Block = uint8_t __attribute__((vector_size(16)));
using SignedBlock = int8_t __attribute__((vector_size(16)));

Block twice(Block block) {
  constexpr uint8_t kPolynomial = 0x1d;
  return (block + block) ^ (reinterpret_cast<Block>(reinterpret_cast<SignedBlock>(block) < 0) & kPolynomial);
}

Block times(Block block, uint8_t factor) {
  Block sum{};
  for (; factor != 0; factor >>= 1, block = twice(block)) {
    if ((factor & 1) != 0) sum ^= block;
  }
  return sum;
}

// Every number but 0 is 1 at its 255th power.
uint8_t inverse(uint8_t number) {
  Block power{1};
  for (int bit = 1; bit < 8; ++bit) {
    number = times(Block{number}, number)[0];
    power = times(power, number);
  }
  return power[0];
}

// Replaces each block of `sum`, which has whole blocks. `more` is taken to go on with zeros.
void combine(std::span<char> sum, std::string_view more, const auto& rule) {
  const auto step = [&](size_t at, Block added) {
    Block had;
    std::memcpy(&had, &sum[at], sizeof had);
    had = rule(had, added);
    std::memcpy(&sum[at], &had, sizeof had);
  };
  size_t at = 0;
  for (Block whole; at + sizeof whole <= more.size(); at += sizeof whole) {
    std::memcpy(&whole, &more[at], sizeof whole);
    step(at, whole);
  }
  Block rest{};
  more.copy(reinterpret_cast<char*>(&rest), sizeof rest, at);
  for (; at < sum.size(); at += sizeof rest, rest = Block{}) step(at, rest);
}

// The lost cells, each times its factor, add up to `sum`.
struct Equation {
  Block factors{};
  std::string sum;

  void scale(uint8_t factor) {
    factors = times(factors, factor);
    combine(sum, {}, [=](Block had, Block) { return times(had, factor); });
  }
  void add(const Equation& other, uint8_t factor) {
    factors ^= times(other.factors, factor);
    combine(sum, other.sum, [=](Block had, Block added) { return had ^ times(added, factor); });
  }
};

}  // namespace

Parity::Parity(const Grid& grid)
    : stride_(grid.stride),
      rows_(grid.rows(), std::string((stride_ + sizeof(Block) - 1) / sizeof(Block) * sizeof(Block), '\0')) {}

void Parity::add(std::string_view cell) {
  combine(rows_[0], cell, [](Block had, Block added) { return had ^ added; });
  if (rows_.size() > 1) combine(rows_[1], cell, [](Block had, Block added) { return twice(had) ^ added; });
  if (rows_.size() > 2)
    combine(rows_[2], cell, [](Block had, Block added) { return twice(twice(had)) ^ added; });
  for (uint8_t& factor : lost_) factor = twice(Block{factor})[0];
  if (cell.empty()) lost_.push_back(1);
}

// Gaussian elimination. With three rows no square part of the matrix is singular, so no pivot is 0.
std::vector<std::string> Parity::rebuild(const Rows& received) const {
  std::vector<Equation> equations;
  Block factors = Block{} + 1;
  for (size_t row = 0; equations.size() < lost_.size(); ++row) {
    if (!received[row].empty()) {
      equations.push_back({factors, rows_[row]});
      combine(equations.back().sum, received[row], [](Block had, Block added) { return had ^ added; });
    }
    for (size_t cell = 0; cell < lost_.size(); ++cell) factors[cell] = times(factors, lost_[cell])[cell];
  }
  for (size_t cell = 0; cell < equations.size(); ++cell) {
    Equation& pivot = equations[cell];
    pivot.scale(inverse(pivot.factors[cell]));
    for (Equation& other : equations) {
      if (&other != &pivot) other.add(pivot, other.factors[cell]);
    }
  }
  std::vector<std::string> cells;
  cells.reserve(equations.size());
  for (Equation& each : equations) cells.push_back(std::move(each.sum));
  return cells;
}

}  // namespace wick::kernel
