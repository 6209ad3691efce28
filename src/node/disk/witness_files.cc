// Each file is overwritten in place. Its first line is a checksum, zeros, and pairs of a server
// and its progress. The second line is the node's folder. The file in memory has a third, with the batons in
// hex.
#include "node/disk/witness_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <sstream>

#include "client/connect/local_files.h"
#include "node/disk/original_stamp.h"
#include "platform/encoding.h"
#include "platform/linux/descriptor.h"

namespace wick {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMemoryFolder = "/dev/shm";
constexpr std::string_view kMemoryPrefix = "wick-witness-";
// Release 0.3.0 wrote this in place of the zeros. Release 0.2.0 needs one number for each group there, or it
// serves unasked from the copies to which an operator goes back.
constexpr std::string_view kFormat = "v2";

// Every user can make files in /dev/shm.
bool is_own(const Path& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == ::geteuid();
}

// Of those last written before `long_ago`.
void remove_from_memory(fs::file_time_type long_ago, const std::function<bool(const Path& node)>& unwanted) {
  std::error_code error;
  for (fs::directory_iterator at(kMemoryFolder, error), end; !error && at != end; at.increment(error)) {
    std::error_code ignored;
    if (!at->path().filename().string().starts_with(kMemoryPrefix)) continue;
    if (at->last_write_time(ignored) > long_ago || !is_own(at->path())) continue;
    std::ifstream file(at->path());
    std::string node;
    std::getline(file.ignore(std::numeric_limits<std::streamsize>::max(), '\n'), node);
    if (unwanted(node)) fs::remove(at->path(), ignored);
  }
}

class WitnessFiles {
 public:
  WitnessFiles(Path node, const Secret& secret) : node_(std::move(node)), secret_(secret) {
    // A copy of the cluster in another folder is another cluster, and has a file of its own.
    const Path memory = Path(kMemoryFolder) / fmt::format("{}{}", kMemoryPrefix, digest(node_.string()));
    memory_ =
        Descriptor(::open(memory.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
    is_own(memory) ? read(memory) : void(memory_ = {});
    if (memory_) read_batons(memory);
    for (const int turn : {0, 1}) read(on_disk(turn));
  }

  const Witnessed& found() const { return found_; }
  const std::string& batons() const { return batons_; }

  void note(const Witnessed& witnessed, const std::string& batons) const {
    if (!memory_ || write(memory_, witnessed, to_hex(batons) + '\n')) return;
    if (::ftruncate(memory_.get(), 0) != 0) panic("an outdated baton cannot be erased from /dev/shm");
  }

  // The two files take turns, so that a torn write leaves the other.
  Result<void> save(const Witnessed& witnessed) {
    const Path path = on_disk(turn_);
    const bool is_new = !is_present(path);
    const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, DEFFILEMODE));
    if (!file || !write(file, witnessed) || ::fdatasync(file.get()) != 0)
      return system_error("cannot write " + path.string());
    turn_ = 1 - turn_;
    return is_new ? sync_folder_of(path) : Result<void>();
  }

 private:
  Path on_disk(int turn) const { return node_ / fmt::format("witness.{}", turn); }

  std::string digest(const std::string& text) const {
    return to_hex(view_of(derive_secret(secret_, "witness " + text)).substr(0, 12));
  }

  void read(const Path& path) {
    std::ifstream file(path);
    std::string checksum;
    std::string line;
    if (!(file >> checksum) || !std::getline(file, line) || checksum != digest(line)) return;
    std::istringstream numbers(line);
    Witnessed witnessed;
    std::string word;
    for (int skipped = 0; skipped < kMostGroups && word != kFormat; ++skipped) numbers >> word;
    for (ServerId server = 0; numbers >> server;) numbers >> witnessed.progress[server];
    found_.merge(witnessed);
  }

  void read_batons(const Path& path) {
    std::ifstream file(path);
    std::string line;
    for (int number = 0; number < 3; ++number) std::getline(file, line);
    batons_ = from_hex(line).value_or("");
  }

  bool write(const Descriptor& file, const Witnessed& witnessed, std::string_view rest = {}) const {
    std::string line;
    for (int group = 0; group < kMostGroups; ++group) line += " 0";
    for (const auto& [server, progress] : witnessed.progress) line += fmt::format(" {} {}", server, progress);
    const std::string text = fmt::format("{}{}\n{}\n{}", digest(line), line, node_.string(), rest);
    // A short write sets no errno, and means that the disk is full.
    errno = ENOSPC;
    return ::pwrite(file.get(), text.data(), text.size(), 0) == std::ssize(text);
  }

  Path node_;
  Secret secret_;
  Descriptor memory_;
  Witnessed found_;
  std::string batons_;
  int turn_ = 0;
};

}  // namespace

void remove_witnesses_from_memory(const Path& folder) {
  std::error_code error;
  const Path gone = fs::canonical(folder, error);
  if (error) return;
  remove_from_memory(fs::file_time_type::max(),
                     [&](const Path& node) { return std::ranges::mismatch(gone, node).in1 == gone.end(); });
}

Result<WitnessRecord> open_witness_files(Loop& loop, const Folder& folder, const NodeConfig& config) {
  // Nothing else removes the files of clusters that have been deleted. The wait spares a folder that is being
  // put back.
  remove_from_memory(fs::file_time_type::clock::now() - 1h,
                     [](const Path& node) { return !is_present(node); });
  std::error_code error;
  const Path node = fs::canonical(folder.node(config.name), error);
  if (error) return system_error("cannot find " + folder.node(config.name).string(), error.value());
  const auto files = std::make_shared<WitnessFiles>(node, config.secret);
  WitnessRecord record{.found = files->found(), .batons = files->batons()};
  record.note = std::bind_front(&WitnessFiles::note, files);
  record.save = [&loop, files](const Witnessed& witnessed) {
    Result<void> saved;
    loop.offload([&] { saved = files->save(witnessed); });
    return saved;
  };
  const Path data = folder.data(config.name);
  record.is_copy = is_copied_data(data);
  record.stamp = [&loop, data] {
    Result<void> stamped;
    loop.offload([&] { stamped = stamp_as_original(data); });
    return stamped;
  };
  return record;
}

}  // namespace wick
