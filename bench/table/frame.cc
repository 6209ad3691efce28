// A stand-in for a renderer, which checks every byte that it reads and says where its time went.
//
//   frame make KEY BYTES                                        writes the file that has that key
//   frame render FOLDER TEXTURES SHOT NUMBER MEGABYTES OUTPUT   prints one line of JSON
//
// Every word of a file follows from the file's key and its offset, so no machine needs a second copy to check
// against. A texture's key is its number. It needs only the standard library, so that any machine can build
// it.
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cmath>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <map>
#include <mutex>
#include <numeric>
#include <random>
#include <set>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr uint64_t kTextureBytes = 64 << 20;
constexpr uint64_t kHeaderBytes = 1000;  // So that no tile begins at a page's edge.
constexpr std::array<uint64_t, 4> kTileBytes = {64 << 10, 48 << 10, 16 << 10, 12 << 10};
constexpr uint64_t kBucketBytes = 48 << 10;
constexpr uint64_t kBuckets = 128;
constexpr uint64_t kThreads = 16;
// The camera moves, so a part of the scene is in view for this many frames.
constexpr uint64_t kFramesInView = 240;
// One patch in this many is a frame's own.
constexpr uint64_t kOwnEvery = 5;

std::atomic<bool> stopped = false;

[[noreturn]] void quit(const std::string& why) {
  std::cerr << why << '\n';
  std::_Exit(1);
}

double now() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

uint64_t mix(uint64_t first, uint64_t second) {
  uint64_t word = first * 0x9e3779b97f4a7c15 + second;
  word = (word ^ (word >> 31)) * 0xbf58476d1ce4e5b9;
  return word ^ (word >> 29);
}

std::vector<uint64_t> words_of(uint64_t key, uint64_t offset, uint64_t size) {
  std::vector<uint64_t> words(size / 8);
  for (uint64_t index = 0; index < words.size(); ++index) words[index] = mix(key, offset / 8 + index);
  return words;
}

struct Tile {
  uint64_t texture;
  uint64_t offset;
  uint64_t size;
  auto operator<=>(const Tile&) const = default;
};

// Patches of up to four neighbouring tiles. A texture's chance is inverse to its rank, and no tile is read
// twice.
std::vector<Tile> tiles_of(uint64_t textures, uint64_t shot, uint64_t number, uint64_t bytes) {
  std::vector<Tile> tiles;
  std::set<Tile> seen;
  for (uint64_t place = 0, total = 0; total < bytes; ++place) {
    const bool is_own = mix(mix(shot, number), place) % kOwnEvery == 0;
    uint64_t dice = mix(mix(shot, place), is_own ? ~number : (number + place) / kFramesInView);
    const auto below = [&](uint64_t limit) { return (dice = mix(dice, 1)) % limit; };
    const double rank =
        std::pow(static_cast<double>(textures + 1), static_cast<double>(below(1 << 20)) / (1 << 20));
    const uint64_t texture = static_cast<uint64_t>(rank) - 1;
    const uint64_t size = kTileBytes.at(texture % kTileBytes.size());
    const auto across = static_cast<uint64_t>(std::sqrt((kTextureBytes - kHeaderBytes) / size));
    const uint64_t top = below(across);
    const uint64_t left = below(across);
    const uint64_t bottom = std::min(across, top + 1 + below(3) / 2);
    const uint64_t right = std::min(across, left + 1 + below(3) / 2);
    for (uint64_t row = top; row < bottom; ++row) {
      for (uint64_t column = left; column < right; ++column) {
        const Tile tile = {texture, kHeaderBytes + (row * across + column) * size, size};
        if (!seen.insert(tile).second) continue;
        tiles.push_back(tile);
        total += size;
      }
    }
  }
  return tiles;
}

using Counts = std::map<int64_t, uint64_t>;

// Times are rounded up to two digits, as `wick bench studio` does, so that counts can be added up.
void count(Counts& counts, double seconds) {
  const double micros = std::max(seconds * 1e6, 1.0);
  const double step = std::pow(10, std::floor(std::log10(std::max(micros, 10.0))) - 1);
  ++counts[std::llround(std::ceil(micros / step) * step)];
}

std::string json_of(const Counts& counts) {
  std::string text;
  for (const auto& [key, value] : counts)
    text += (text.empty() ? "\"" : ",\"") + std::to_string(key) + "\":" + std::to_string(value);
  return "{" + text + "}";
}

class Shading {
 public:
  Shading(std::string folder, uint64_t textures, std::vector<Tile> tiles)
      : folder_(std::move(folder)), tiles_(std::move(tiles)), opening_(textures), files_(textures) {}

  // Each thread takes the next tile until none is left.
  void work() {
    const double began = now();
    for (size_t index = next_++; index < tiles_.size() && !stopped; index = next_++) shade(tiles_[index]);
    double running = 0;
    double runnable = 0;
    std::ifstream("/proc/thread-self/schedstat") >> running >> runnable;
    const std::scoped_lock locked(lock_);
    thread_seconds_ += now() - began;
    running_ += running / 1e9;
    runnable_ += runnable / 1e9;
  }

  void print() const {
    std::cout << R"("threads":{"all":)" << thread_seconds_ << R"(,"running":)" << running_
              << R"(,"runnable":)" << runnable_ << R"(,"opening":)" << opening_seconds_ << R"(},"tiles":)"
              << json_of(reads_) << R"(,"opens":)" << json_of(opens_) << R"(,"bytes_by_second":)"
              << json_of(bytes_by_second_);
  }

 private:
  void shade(const Tile& tile) {
    const auto name = [&] { return folder_ + "/" + std::to_string(tile.texture) + ".tex"; };
    const double began = now();
    bool is_first = false;
    std::call_once(opening_[tile.texture], [&] {
      is_first = true;
      files_[tile.texture] = open(name().c_str(), O_RDONLY | O_CLOEXEC);
      if (files_[tile.texture] < 0) quit(name() + ": " + std::generic_category().message(errno));
    });
    std::vector<uint64_t> words(tile.size / 8);
    const double opened = now();
    const ssize_t size =
        pread(files_[tile.texture], words.data(), tile.size, static_cast<off_t>(tile.offset));
    const double ended = now();
    if (size < 0 && stopped) return;
    if (size < 0) quit(name() + ": " + std::generic_category().message(errno));
    if (static_cast<uint64_t>(size) != tile.size || words != words_of(tile.texture, tile.offset, tile.size))
      quit("WRONG BYTES in " + name() + " at " + std::to_string(tile.offset));
    const std::scoped_lock locked(lock_);
    if (is_first) count(opens_, opened - began);
    opening_seconds_ += opened - began;
    count(reads_, ended - opened);
    bytes_by_second_[static_cast<int64_t>(ended)] += tile.size;
  }

  std::string folder_;
  std::vector<Tile> tiles_;
  std::atomic<size_t> next_ = 0;
  std::vector<std::once_flag> opening_;
  std::vector<int> files_;

  std::mutex lock_;  // It guards the rest.
  Counts reads_;
  Counts opens_;
  Counts bytes_by_second_;
  double thread_seconds_ = 0;
  double running_ = 0;
  double runnable_ = 0;
  double opening_seconds_ = 0;
};

// Buckets end in any order.
void write_image(const std::string& name, uint64_t key) {
  std::vector<uint64_t> buckets(kBuckets);
  std::iota(buckets.begin(), buckets.end(), 0);
  std::ranges::shuffle(buckets, std::mt19937_64(key));
  const int file = open(name.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644);
  for (const uint64_t bucket : buckets) {
    const std::vector<uint64_t> words = words_of(key, bucket * kBucketBytes, kBucketBytes);
    if (pwrite(file, words.data(), kBucketBytes, static_cast<off_t>(bucket * kBucketBytes)) != kBucketBytes)
      quit(name + ": " + std::generic_category().message(errno));
  }
  if (close(file) != 0) quit(name + ": " + std::generic_category().message(errno));
}

// After SIGTERM it writes no image, but still says how far it got.
void render(const std::vector<std::string>& words) {
  const double began = now();
  std::ignore = std::signal(SIGTERM, [](int) { stopped = true; });
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
  const uint64_t textures = std::stoull(words[3]);
  const uint64_t shot = std::stoull(words[4]);
  const uint64_t number = std::stoull(words[5]);
  const uint64_t bytes = std::stoull(words[6]) * 1'000'000;
  if (2 * bytes > textures * kTextureBytes) quit("a frame may read at most half of the textures");
  Shading shading(words[2], textures, tiles_of(textures, shot, number, bytes));
  {
    std::vector<std::jthread> threads(kThreads);
    for (std::jthread& thread : threads) thread = std::jthread([&] { shading.work(); });
  }
  const double shaded = now();
  const bool is_whole = !stopped;
  if (is_whole) write_image(words[7], shot + number);
  std::cout << std::fixed << R"({"began":)" << began << R"(,"shaded":)" << shaded << R"(,"written":)" << now()
            << R"(,"whole":)" << std::boolalpha << is_whole << ",";
  shading.print();
  std::cout << "}\n";
}

void make(uint64_t key, uint64_t size) {
  constexpr uint64_t kStep = 1 << 20;
  for (uint64_t offset = 0; offset < size; offset += kStep) {
    const std::vector<uint64_t> words = words_of(key, offset, std::min(kStep, size - offset));
    if (std::fwrite(words.data(), 8, words.size(), stdout) != words.size()) quit("cannot write");
  }
}

}  // namespace

int main(int count, char** arguments) {
  const std::vector<std::string> words(arguments, arguments + count);
  if (count == 4 && words[1] == "make") {
    make(std::stoull(words[2]), std::stoull(words[3]));
  } else if (count == 8 && words[1] == "render") {
    render(words);
  } else {
    quit("usage: frame make KEY BYTES | frame render FOLDER TEXTURES SHOT NUMBER MEGABYTES OUTPUT");
  }
}
