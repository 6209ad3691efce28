// Stored formats. Their checksums keep random bytes out, so each target writes a real file and the input
// damages it. Whatever is then read back must be something that was written.
#include <algorithm>

#include "fuzz/targets.h"
#include "kernel/wire/wire.h"
#include "platform/sim/world.h"
#include "replica/storage/write_ahead_log.h"
#include "servers/storage/volumes.h"

namespace wick::fuzz {
namespace {

const std::array<std::string, 4> kPayloads{"a", std::string(700, 'b'), "WLG1 WKV1", std::string(300, '\0')};

void with_machine(const std::function<void(Loop&, Disk&)>& script) {
  const auto world = sim::World::create(1);
  sim::Machine& machine = world->add_machine("server");
  world->run([&] {
    Threads thread(machine.loop());
    thread.spawn([&] { script(machine.loop(), machine.disk()); });
    thread.join();
  });
}

// The input is a series of (offset, size, bytes) to write; a size of 0 cuts the file off there.
void damage(Disk& disk, const std::string& folder, std::string_view input, uint64_t from = 0) {
  const auto file = disk.open_file(folder + "/" + disk.list(folder).value().front()).value();
  for (kernel::Reader reader(input); !reader.rest().empty();) {
    const uint64_t offset = std::min<uint64_t>(from + reader.number<uint16_t>() % 4096, file->size());
    const std::array bytes{Bytes(std::string(reader.bytes(reader.number<uint8_t>())))};
    WICK_CHECK((bytes[0].empty() ? file->truncate(offset) : file->write(offset, bytes, true)).has_value());
  }
}

void check_summary(std::string_view input) {
  with_machine([&](Loop& loop, Disk& disk) {
    const Bytes bytes(std::string(files::kChunkSize, 'c'));
    std::vector<files::Location> written;
    const auto note = [&](files::VolumeId, uint64_t, std::span<const files::Record> records) -> Result<void> {
      for (const files::Record& record : records) written.push_back(record.location);
      return {};
    };
    files::Volumes volumes(loop, disk, ClusterKeys(Secret()), 1, note);
    WICK_CHECK(volumes.load(2 * bytes.size()).has_value());
    WICK_CHECK(volumes.append({{{1}, {{}, bytes}}, {{2}, {{}, bytes}}}, files::Lane::bulk).has_value());
    WICK_CHECK(volumes.read_summary(written.front().volume).has_value());
    damage(disk, "volumes", input, volumes.stored() - files::kSectorSize);
    if (const auto records = volumes.read_summary(written.front().volume))
      WICK_CHECK(std::ranges::equal(*records, written, {}, &files::Record::location));
  });
}

}  // namespace

void check_log(std::string_view input) {
  with_machine([&](Loop& loop, Disk& disk) {
    {
      auto log = replica::WriteAheadLog::open(loop, disk, [](std::string_view) {}).value();
      for (const std::string& payload : kPayloads) WICK_CHECK(log.append(Bytes(payload), false).has_value());
    }
    damage(disk, "replica/log", input);
    const auto written = [](std::string_view payload) {
      WICK_CHECK(std::ranges::count(kPayloads, payload) == 1);
    };
    std::ignore = replica::WriteAheadLog::open(loop, disk, written);
  });
}

void check_volume(std::string_view input) {
  check_summary(input);
  with_machine([&](Loop& loop, Disk& disk) {
    const auto written = [](files::VolumeId, uint64_t,
                            std::span<const files::Record> records) -> Result<void> {
      for (const files::Record& record : records)
        WICK_CHECK(record.location.size == kPayloads.at(record.blob[0]).size());
      return {};
    };
    {
      files::Volumes volumes(loop, disk, ClusterKeys(Secret()), 1, written);
      WICK_CHECK(volumes.load(1 << 20).has_value());
      for (size_t i = 0; i < kPayloads.size(); ++i) {
        const files::Record record{{static_cast<uint8_t>(i)},
                                   {files::sha256(kPayloads[i]), Bytes(kPayloads[i])}};
        WICK_CHECK(volumes.append({record}, files::Lane::quick).has_value());
      }
    }
    damage(disk, "volumes", input);
    files::Volumes volumes(loop, disk, ClusterKeys(Secret()), 1, written);
    WICK_CHECK(volumes.load(1 << 20).has_value());
    for (const auto& [volume, size] : volumes.sizes())
      WICK_CHECK(volumes.replay(volume, 0, written).has_value());
  });
}

}  // namespace wick::fuzz
