// Clients save files of all sizes, and read their own and each other's. Named files also pass from one
// directory to another, so a reference that is miscounted gets a live file reclaimed.
#include <fmt/format.h>

#include "tools/verify/workload.h"

namespace wick::verify {
namespace {

constexpr size_t kShelves = 3;
constexpr size_t kLargestFileBits = 22;

// FNV-1a over eight bytes at a time: the same in every build, and independent of Wick's own checksums.
uint64_t digest(std::string_view bytes) {
  uint64_t hash = 0xcbf29ce484222325 ^ bytes.size();
  for (size_t start = 0; start < bytes.size(); start += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, bytes.data() + start, std::min(sizeof word, bytes.size() - start));
    hash = std::rotl((hash ^ word) * 0x100000001b3, 29);
  }
  return hash;
}

struct Saved {
  std::string name;
  File file;
  std::optional<Target> movable;  // Its name, unless it has none or a move is in progress or in doubt.
};

class Filing final : public Workload {
 public:
  explicit Filing(Stage& stage) : stage_(stage) {}

  Result<void> prepare(Client& client) override {
    for (size_t index = 0; index < kShelves; ++index) {
      shelves_.push_back(WICK_TRY(make_directory(client, fmt::format("files{}", index))).capability);
    }
    return {};
  }

  void step(User& user) override {
    if (saved_.empty() || stage_.random.chance(0.4)) return save(user);
    // Often one of the newest, while its copies may still be on their way.
    const size_t age = stage_.random.below(stage_.random.chance(0.5) ? 1 : saved_.size());
    Saved& saved = saved_[saved_.size() - 1 - age];
    saved.movable&& stage_.random.chance(0.3) ? pass_on(user, saved) : read(user, saved, false);
  }

  void finish(User& user) override {
    for (const Saved& saved : saved_) read(user, saved, true);
  }

 private:
  // Every power of two, one byte either side of it, and anything between. Large ones are rare.
  std::string random_contents() {
    const size_t power =
        size_t{1} << stage_.random.below(stage_.random.chance(0.2) ? kLargestFileBits + 1 : 17);
    std::string bytes(
        stage_.random.chance(0.5) ? power - 1 + stage_.random.below(3) : stage_.random.below(power), '\0');
    stage_.random.fill({reinterpret_cast<uint8_t*>(bytes.data()), bytes.size()});
    return bytes;
  }

  void save(User& user) {
    const std::string bytes = random_contents();
    const Event event{.kind = Kind::save,
                      .client = user.name,
                      .subject = fmt::format("f{}", ++saves_),
                      .value = digest(bytes)};
    Saved saved{event.subject};
    if (stage_.random.chance(0.7)) saved.movable = Target{stage_.pick(shelves_), {saved.name}};
    const Event& saving = stage_.history.record(event, [&](Event&) -> Result<void> {
      const auto draft = Files(user.client).draft();
      // The end goes first, as when a program leaves room for a header.
      const size_t header = stage_.random.below(bytes.size());
      WICK_TRY(draft->write(header, std::string_view(bytes).substr(header)));
      WICK_TRY(draft->write(0, std::string_view(bytes).substr(0, header)));
      const Upload upload = WICK_TRY(draft->upload());
      saved.file = saved.movable ? WICK_TRY(Names(user.client).save(*saved.movable, upload)).file()
                                 : WICK_TRY(Files(user.client).commit(upload));
      if (stage_.random.chance(0.5)) draft->saved_as(saved.file);
      return {};
    });
    if (saving.ok()) read(user, saved_.emplace_back(std::move(saved)), false);
  }

  void pass_on(User& user, Saved& saved) {
    const Target from = *std::exchange(saved.movable, std::nullopt);
    const Target to{stage_.pick(shelves_), {fmt::format("{}-{}", saved.name, ++moves_)}};
    Names names(user.client);
    const bool moved = stage_.random.chance(0.5)
                           ? names.rename(from, to).has_value()
                           : names.link(to, saved.file.capability) && names.unlink(from);
    if (moved) saved.movable = to;
  }

  void read(User& user, const Saved& saved, bool last) {
    stage_.history.record(
        {.kind = Kind::read, .client = user.name, .subject = saved.name, .last = last},
        [&](Event& event) -> Result<void> {
          Files files(user.client);
          // What the save returned names places that the bytes may have left.
          const File file =
              stage_.random.chance(0.5) ? saved.file : WICK_TRY(files.open(saved.file.capability));
          const size_t split = stage_.random.below(file.size);
          const Bytes end = WICK_TRY(files.read(file, split, file.size));
          event.seen = digest(std::string(WICK_TRY(files.read(file, 0, split)).view()).append(end.view()));
          return {};
        });
  }

  Stage& stage_;
  std::vector<Capability> shelves_;
  std::deque<Saved> saved_;
  size_t saves_ = 0;
  size_t moves_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_file_workload(Stage& stage) { return std::make_unique<Filing>(stage); }

}  // namespace wick::verify
