// A `DiskFile` on an open descriptor. Small reads that Linux has cached are served on the loop; everything
// else goes off it, and waits its turn if it needs the device.
#pragma once

#include <memory>
#include <string>

#include "platform/disk_queue.h"
#include "platform/linux/descriptor.h"
#include "wick/loop.h"

namespace wick {

// `name` is for error messages.
Result<std::unique_ptr<DiskFile>> make_disk_file(Loop& loop, Descriptor file, std::string name,
                                                 std::shared_ptr<DiskQueue> queue);

}  // namespace wick
