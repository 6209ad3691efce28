#include "backup/vault.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/file.h>

#include <algorithm>
#include <charconv>

#include "client/connect/local_files.h"
#include "client/files/sha256.h"

namespace wick::backup {
namespace {

constexpr std::string_view kFormatWords = "Wick backup, format ";
constexpr uint32_t kFormat = 1;
constexpr uint32_t kPacksInAGroup = 10'000;
constexpr size_t kLargestManifest = 64 << 20;
constexpr size_t kWriteBuffer = 64 << 10;

std::string format_line() { return fmt::format("{}{}\n", kFormatWords, kFormat); }

// None if the folder is missing.
Result<std::vector<std::string>> names_in(const Path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator each(folder, error), end; !error && each != end;
       each.increment(error))
    names.push_back(each->path().filename());
  if (error && error != std::errc::no_such_file_or_directory)
    return system_error("cannot list " + folder.string(), error.value());
  std::ranges::sort(names);
  return names;
}

std::optional<uint32_t> number_in(std::string_view text) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(number) : std::nullopt;
}

std::string name_for(std::time_t time) { return fmt::format("{:%Y-%m-%d-%H%M%S}", fmt::gmtime(time)); }

std::optional<std::time_t> time_in(const std::string& name) {
  std::tm parts{};
  if (::strptime(name.c_str(), "%Y-%m-%d-%H%M%S", &parts) == nullptr) return std::nullopt;
  const std::time_t time = ::timegm(&parts);
  return name_for(time) == name ? std::optional(time) : std::nullopt;
}

Result<Descriptor> lock(const Path& file, int flags, int how) {
  Descriptor locked(::open(file.c_str(), flags | O_CLOEXEC, 0600));
  if (!locked) return system_error("cannot open " + file.string());
  if (::flock(locked.get(), how | LOCK_NB) == 0) return locked;
  if (errno != EWOULDBLOCK) return system_error("cannot lock " + file.string());
  return fail(Code::exists, fmt::format("another `wick backup` is using {}; try again once it has ended",
                                        file.parent_path().string()));
}

Result<void> check_format(const Path& folder) {
  const Result<std::string> text = read_range(folder / "format", 0, 2 * format_line().size());
  if (!text && text.error().code != Code::not_found) return fail(text.error());
  if (!text && !is_present(folder / "packs") && !is_present(folder / "backups"))
    return fail(Code::not_found, folder.string() + " holds no backup");
  if (text == format_line()) return {};
  if (text && text->starts_with(kFormatWords) && text->ends_with('\n') &&
      number_in(text->substr(kFormatWords.size(), text->size() - kFormatWords.size() - 1)) > kFormat)
    return fail(Code::invalid, folder.string() + " has the format of a later release of Wick; use that one");
  return fail(Code::corrupt,
              fmt::format("{} is {}; this release writes the one line `{}{}` there",
                          (folder / "format").string(), text ? "damaged" : "missing", kFormatWords, kFormat));
}

Result<void> require_nothing_else(const Path& folder) {
  for (const std::string& name : WICK_TRY(names_in(folder))) {
    if (name == "packs" || name == "backups" || name == "format") return check_format(folder);
    if (name != "lock" && name != "incoming" && name != "lost+found")
      return fail(Code::not_empty,
                  folder.string() + " is not empty, and holds no backup; name another folder");
  }
  return {};
}

Result<void> remove_durably(const Path& file) {
  if (::unlink(file.c_str()) != 0) return system_error("cannot remove " + file.string());
  return sync_folder_of(file);
}

Result<void> write_and_sync(const Path& file, std::span<const Bytes> contents) {
  std::string buffer(kWriteBuffer, '\0');
  Descriptor made(::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  std::unique_ptr<FILE, int (*)(FILE*)> stream(made ? ::fdopen(made.get(), "w") : nullptr, std::fclose);
  if (!stream) return system_error("cannot make " + file.string());
  const int descriptor = made.release();
  const auto put = [&](const Bytes& bytes) {
    return std::fwrite(bytes.data(), 1, bytes.size(), stream.get()) == bytes.size();
  };
  if (std::setvbuf(stream.get(), buffer.data(), _IOFBF, buffer.size()) != 0 ||
      !std::ranges::all_of(contents, put) || std::fflush(stream.get()) != 0 || ::fsync(descriptor) != 0 ||
      std::fclose(stream.release()) != 0)
    return system_error("cannot write " + file.string());
  return {};
}

}  // namespace

Summary Backup::summary() const {
  return {name,
          manifest.taken(),
          manifest.files(),
          manifest.bytes(),
          static_cast<uint64_t>(manifest.users_size()),
          manifest.lost_files()};
}

Result<std::string> read_range(const Path& file, uint64_t offset, size_t size) {
  const Descriptor input(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (!input || ::fstat(input.get(), &status) != 0) return system_error("cannot read " + file.string());
  const auto length = static_cast<uint64_t>(status.st_size);
  std::string bytes(std::min<uint64_t>(size, length - std::min(offset, length)), '\0');
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t got =
        ::pread(input.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (got < 0) return system_error("cannot read " + file.string());
    if (got == 0) bytes.resize(done);
    done += got;
  }
  return bytes;
}

Result<Vault> Vault::open(const Path& folder, Use use) {
  Vault vault(folder);
  if (use == Use::add) {
    WICK_TRY(is_present(folder / "format") ? check_format(folder) : require_nothing_else(folder));
    WICK_TRY(make_folders(folder, S_IRWXU));
  } else {
    WICK_TRY(check_format(folder));
  }
  if (use != Use::read) {
    vault.lock_ = WICK_TRY(lock(folder / "lock", O_RDWR | O_CREAT, LOCK_EX));
    for (const std::string& name : WICK_TRY(names_in(folder / "incoming")))
      WICK_TRY(remove_durably(folder / "incoming" / name));
    WICK_TRY(make_folders(folder / "incoming", S_IRWXU));
    if (!is_present(folder / "format"))
      WICK_TRY(vault.write_once(folder / "format", std::array{Bytes(format_line())}));
  }
  const bool is_alone = use == Use::prune;
  vault.format_ =
      WICK_TRY(lock(folder / "format", is_alone ? O_RDWR : O_RDONLY, is_alone ? LOCK_EX : LOCK_SH));
  return vault;
}

Result<void> Vault::write_once(const Path& file, std::span<const Bytes> contents) const {
  const Path incoming = path_ / "incoming" / file.filename();
  Result<void> written = write_and_sync(incoming, contents);
  if (written) written = make_folders(file.parent_path(), S_IRWXU);
  if (written) written = rename_durably(incoming, file);
  if (!written) ::unlink(incoming.c_str());
  return written;
}

Result<std::vector<std::string>> Vault::backup_names() const {
  std::vector<std::string> names = WICK_TRY(names_in(path_ / "backups"));
  std::erase_if(names, [](const std::string& name) { return !time_in(name); });
  return names;
}

Result<Backup> Vault::read_backup(const std::string& name) const {
  const Path file = path_ / "backups" / name;
  if (!time_in(name) || !is_present(file))
    return fail(Code::not_found, fmt::format("there is no backup {}; `wick backup list` lists them", name));
  const std::string bytes = WICK_TRY(read_range(file, 0, kLargestManifest));
  const std::string body = bytes.substr(0, bytes.size() - std::min(bytes.size(), sizeof(files::Hash)));
  Backup backup{name, {}};
  if (view_of(files::sha256(body)) != bytes.substr(body.size()) || !backup.manifest.ParseFromString(body))
    return fail(Code::corrupt, file.string() + " is damaged or cut short");
  return backup;
}

Result<Backup> Vault::add_backup(stored::Manifest manifest) const {
  std::time_t time = manifest.taken() / std::nano::den;
  if (const auto earlier = WICK_TRY(backup_names()); !earlier.empty())
    time = std::max(time, time_in(earlier.back()).value_or(0) + 1);
  const Bytes body(manifest.SerializeAsString());
  WICK_TRY(write_once(path_ / "backups" / name_for(time),
                      std::array{body, Bytes(std::string(view_of(files::sha256(body.view()))))}));
  return Backup{name_for(time), std::move(manifest)};
}

Result<void> Vault::remove_backup(const std::string& name) const {
  return remove_durably(path_ / "backups" / name);
}

Result<std::vector<uint32_t>> Vault::pack_numbers() const {
  std::vector<uint32_t> numbers;
  for (const std::string& group : WICK_TRY(names_in(path_ / "packs"))) {
    if (!number_in(group)) continue;
    for (const std::string& name : WICK_TRY(names_in(path_ / "packs" / group))) {
      const std::optional<uint32_t> number = number_in(name);
      if (number && pack_path(*number) == path_ / "packs" / group / name) numbers.push_back(*number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

Path Vault::pack_path(uint32_t number) const {
  return path_ / "packs" / fmt::format("{:04}", number / kPacksInAGroup) / fmt::format("{:08}", number);
}

Result<void> Vault::add_pack(uint32_t number, std::span<const Bytes> contents) const {
  return write_once(pack_path(number), contents);
}

Result<void> Vault::remove_pack(uint32_t number) const {
  WICK_TRY(remove_durably(pack_path(number)));
  ::unlink(pack_path(number).concat(".bad").c_str());
  return {};
}

void Vault::note_damage(uint32_t pack) const {
  const Descriptor made(::open(pack_path(pack).concat(".bad").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
}

bool Vault::has_damage(uint32_t pack) const { return is_present(pack_path(pack).concat(".bad")); }

}  // namespace wick::backup
