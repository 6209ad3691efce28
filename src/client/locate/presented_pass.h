// The pass that a session shows with its calls, and to whom.
#pragma once

#include <algorithm>
#include <optional>

#include "platform/encoding.h"
#include "protocol/cluster.h"
#include "protocol/common.pb.h"
#include "protocol/visitor_pass.h"

namespace wick {

class PresentedPass {
 public:
  PresentedPass() = default;
  explicit PresentedPass(const Capability& pass) : full_(pass) {}

  // Anyone may be serving a port that is not in the map. It is shown a visitor pass, and a server's pass
  // not at all. The result is valid until the next call.
  const Capability* for_port(const Port& port, const proto::ClusterMap& map) const {
    if (!full_) return nullptr;
    const std::string_view wire = view_of(port.bytes);
    const bool ours =
        std::ranges::find(map.group_ports(), wire) != map.group_ports().end() ||
        std::ranges::find(map.servers(), wire, &proto::ServerRecord::port) != map.servers().end();
    if (ours) return &*full_;
    if (!visitor_ || visitor_->port != port) visitor_ = visitor_pass(*full_, port);
    return visitor_ ? &*visitor_ : nullptr;
  }

 private:
  std::optional<Capability> full_;
  mutable std::optional<Capability> visitor_;  // For the last port that needed one.
};

}  // namespace wick
