cmake_minimum_required(VERSION 3.25)
project(layercast VERSION 0.8.0 LANGUAGES CXX
  DESCRIPTION "Plans and rehearses the broadcast of layered video to a crowd of phones")

# Needs only the core's libraries; the time that it saves was not measured. It is off, because it
# gives no program. Turn it on for the library alone, as on aarch64. See journal/decisions/build.md.
option(LAYERCAST_CORE_ONLY "Build only src/core and its library, without the program" OFF)
option(LAYERCAST_TESTS "Build the tests" ON)
# These two find faults of memory and threads. They are off, because the program is then too slow
# for real time, by a factor that was not measured. .ci/build turns them on.
# See journal/decisions/build.md.
option(LAYERCAST_FUZZ "Instrument the code for libFuzzer; needs clang and a sanitizer" OFF)
set(LAYERCAST_SANITIZE "" CACHE STRING "Sanitizers to build with, as -fsanitize takes them")

include(cmake/Compiler.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Parts.cmake)
include(cmake/Testing.cmake)

if(LAYERCAST_TESTS)
  enable_testing()
endif()

add_subdirectory(src/core)
if(LAYERCAST_CORE_ONLY)
  return()
endif()

# Each part depends only on those before it.
foreach(folder
    os results study/simulation study/sweep video
    cluster/layout cluster/net cluster/node cluster/feed cluster/store
    cluster/receiver cluster/standins cluster/collector cluster/evidence cluster/tower cluster/host
    cluster/control live web cli)
  add_subdirectory(src/${folder})
endforeach()
add_subdirectory(bench)
if(LAYERCAST_TESTS)
  add_subdirectory(tests)
endif()

include(cmake/Install.cmake)
include(cmake/Package.cmake)
