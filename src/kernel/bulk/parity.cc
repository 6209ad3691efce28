// Row r is the sum of the cells by Horner's rule with the factor 2^r, in GF(256). So making it needs only
// doubling, which any CPU does for many bytes at once.
#include "kernel/bulk/parity.h"

#include <cstring>

namespace wick::kernel {
namespace {

using Block = uint8_t __attribute__((vector_size(16)));
using SignedBlock = int8_t __attribute__((vector_size(16)));

constexpr uint8_t kPolynomial = 0x1d;
// Rows are padded to a multiple of this.
constexpr size_t kWidestVector = 32;

uint8_t twice(uint8_t byte) { return (byte + byte) ^ (static_cast<int8_t>(byte) < 0 ? kPolynomial : 0); }

Block twice(Block block) {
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

// Most of the work is here, so it is one pass, in a form that the compiler can widen.
[[gnu::always_inline]] inline void add_vectors(const char* __restrict cell, size_t vectors,
                                               char* __restrict first, char* __restrict second,
                                               char* __restrict third) {
  for (size_t at = 0; at < vectors * kWidestVector; ++at) {
    first[at] = static_cast<char>(first[at] ^ cell[at]);
    second[at] = static_cast<char>(twice(second[at]) ^ cell[at]);
    third[at] = static_cast<char>(twice(twice(third[at])) ^ cell[at]);
  }
}

#ifdef __x86_64__
[[gnu::target("avx2")]] void add_vectors_with_avx2(auto... arguments) { add_vectors(arguments...); }
#endif

// The bytes are whole vectors.
void add_to_rows(Parity::Rows& rows, size_t at, std::span<const char> bytes) {
  const size_t vectors = bytes.size() / kWidestVector;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2"))
    return add_vectors_with_avx2(bytes.data(), vectors, &rows[0][at], &rows[1][at], &rows[2][at]);
#endif
  add_vectors(bytes.data(), vectors, &rows[0][at], &rows[1][at], &rows[2][at]);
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

Parity::Parity(const Grid& grid) : stride_(grid.stride) {
  rows_.fill(std::string((stride_ + kWidestVector - 1) / kWidestVector * kWidestVector, '\0'));
}

void Parity::add(std::string_view cell) {
  size_t at = cell.size() / kWidestVector * kWidestVector;
  add_to_rows(rows_, 0, cell.substr(0, at));
  std::array<char, kWidestVector> rest{};
  cell.copy(rest.data(), rest.size(), at);
  for (; at < stride_; at += rest.size(), rest = {}) add_to_rows(rows_, at, rest);
  for (uint8_t& factor : lost_) factor = twice(factor);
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
