// Files that users hand to Wick. Chance would not get past their first bytes, so the input edits a sound one.
#include <fmt/format.h>
#include <sys/mman.h>

#include <numeric>
#include <sstream>

#include "admin/fleets.h"
#include "admin/membership.h"
#include "cli/tar.h"
#include "client/connect/settings.h"
#include "fuzz/targets.h"
#include "kernel/wire/wire.h"
#include "platform/linux/descriptor.h"
#include "tools/verify/history.h"

namespace wick::fuzz {
namespace {

// The input is a series of (offset, size, bytes). Text grows by an edit of an odd size.
std::string edited(std::string text, std::string_view input, bool may_grow) {
  for (kernel::Reader reader(input); !reader.rest().empty();) {
    const size_t offset = reader.number<uint16_t>() % (text.size() + 1);
    const size_t size = reader.number<uint8_t>();
    const std::string_view bytes = reader.bytes(std::min(size, reader.rest().size()));
    text.replace(offset, size == 0 ? text.size() : may_grow && size % 2 == 1 ? 0 : bytes.size(), bytes);
  }
  return text;
}

template <typename File>
void check_toml(const File& sound, std::string_view input) {
  File read;
  Fields fields;
  describe(fields, read);
  if (const auto parsed = fields.parse(edited(toml_text(sound), input, true), "file"); !parsed)
    return WICK_CHECK(parsed.error().code == Code::invalid);
  const std::string written = fields.text();
  WICK_CHECK(fields.parse(written, "file").has_value());
}

std::string sound_archive() {
  using Type = cli::TarEntry::Type;
  const Descriptor file(memfd_create("archive", 0));
  cli::TarWriter writer = cli::TarWriter::open(file.get()).value();
  WICK_CHECK(writer.begin({.path = "a", .type = Type::directory, .sealed = true}) &&
             writer.begin({.path = "a/\xff", .size = 3, .modified = 1}) && writer.write("abc") &&
             writer.begin({.path = "a/c", .type = Type::symlink, .link = "b"}) && writer.finish());
  std::string bytes(6 << 10, '\0');
  WICK_CHECK(pread(file.get(), bytes.data(), bytes.size(), 0) > 0);
  return bytes;
}

void mend_checksums(std::string& archive) {
  constexpr size_t kBlock = 512;
  constexpr size_t kChecksumAt = 148;
  constexpr size_t kMagicAt = 257;
  for (size_t at = 0; at + kBlock <= archive.size(); at += kBlock) {
    if (archive.compare(at + kMagicAt, 5, "ustar") != 0) continue;
    archive.replace(at + kChecksumAt, 8, 8, ' ');
    const auto* block = reinterpret_cast<const uint8_t*>(&archive[at]);
    archive.replace(at + kChecksumAt, 7,
                    fmt::format("{:06o}", std::accumulate(block, block + kBlock, 0)) + '\0');
  }
}

}  // namespace

void check_settings(std::string_view input) {
  check_toml(Settings{.seeds = {"a.example:7447"}, .node = "w0", .slots = 2, .jobs_see = {"/srv"}}, input);
  check_toml(KnownServers{{"10.0.0.1"}}, input);
  check_toml(NodeFile{.id = 1}, input);
}

void check_tickets(std::string_view input) {
  check_toml(
      Ticket{
          .name = "p0", .seeds = {"a"}, .pool_pass = Capability(), .cluster_secret = Secret(), .fleet = "f"},
      input);
  if (const auto network = parse_network(edited("10.1.0.0/16", input, true)))
    WICK_CHECK(parse_network(network_text(*network)).value().mask() == network->mask());
  check_toml(LoginFile{.login = {.admin_pass = Capability()}}, input);
  check_toml(Identity{.cluster_secret = Secret(), .machine = "m", .peers = {"p"}}, input);
  if (const auto peer =
          parse_peer(edited(fmt::format("1 s0 {} 10.0.0.1:7447 m", Port().text()), input, true)))
    WICK_CHECK(peer->id() != 0 && Port::from_wire(peer->port()).has_value());
}

void check_archives(std::string_view input) {
  static const std::string sound = sound_archive();
  std::string archive = edited(sound, input, false);
  mend_checksums(archive);
  const Descriptor file(memfd_create("archive", 0));
  WICK_CHECK(pwrite(file.get(), archive.data(), archive.size(), 0) >= 0);
  auto reader = cli::TarReader::open(file.get());
  while (reader && reader->next().value_or(std::nullopt)) {
    // A sparse file may be any length.
    for (int reads = 0; reads < 4 && reader->read().value_or(std::nullopt);) ++reads;
  }
}

void check_histories(std::string_view input) {
  const verify::Event sound{
      .kind = verify::Kind::put, .client = "c", .subject = "s", .value = 1, .condition = 2, .id = 1};
  std::istringstream in(edited(verify::json_line(sound) + '\n', input, true));
  for (const verify::Event& event : verify::read_events(in).value_or(verify::Events()))
    WICK_CHECK(!describe(event).empty());
}

}  // namespace wick::fuzz
