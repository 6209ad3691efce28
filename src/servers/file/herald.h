// Tells a new file's holders of it, so that its first read does not wait while they ask for a verdict.
#pragma once

#include "client/cluster_map.h"
#include "client/files/content.h"
#include "client/locator.h"
#include "protocol/file.wick.h"
#include "wick/threads.h"

namespace wick::files {

class Herald {
 public:
  explicit Herald(Session& session) : session_(session), calls_(session.loop()) {}

  void announce(const Capability& file, std::string_view description) {
    const Instant now = session_.loop().now();
    const Result<Content> content = Content::parse(description);
    if (now < std::exchange(last_saved_, now) + kLoneGap || !content || calls_.size() >= kMostCalls) return;
    for (const ServerId place : content->places) {
      const proto::ServerRecord* holder = find_server(*session_.locator().known(), place);
      const Result<Port> port = Port::from_wire(holder == nullptr ? std::string() : holder->port());
      if (!port) continue;
      calls_.spawn([this, file, via = Via{now + kPatience, *port}] {
        std::ignore = proto::StorageStub(session_.kernel()).expect(file, {}, via);
      });
    }
  }

 private:
  // Files that come faster are being copied in, and nobody is waiting to read each.
  static constexpr Duration kLoneGap = 5ms;
  static constexpr Duration kPatience = 100ms;
  static constexpr size_t kMostCalls = 16;

  Session& session_;
  Instant last_saved_{};
  Threads calls_;
};

}  // namespace wick::files
