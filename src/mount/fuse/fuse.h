// The one place that chooses libfuse's interface version.
#pragma once

#define FUSE_USE_VERSION 314

#include <fuse_lowlevel.h>
#include <linux/fuse.h>
