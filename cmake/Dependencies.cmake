# What the core needs.
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)
find_library(PCAP_LIBRARY pcap REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
find_path(ASIO_INCLUDE_DIR asio/thread_pool.hpp REQUIRED)
add_library(Asio INTERFACE IMPORTED)
target_include_directories(Asio INTERFACE ${ASIO_INCLUDE_DIR})
# Asio picks its allocator by which standard header came first, which differs from file to file.
target_compile_definitions(Asio INTERFACE ASIO_DISABLE_STD_ALIGNED_ALLOC)

if(LAYERCAST_TESTS)
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
  include(GoogleTest)
endif()

if(LAYERCAST_CORE_ONLY)
  return()
endif()

# What the rest needs.
find_package(CLI11 REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(SQLiteCpp REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
# Newer versions call OpenSSL from the header, and do not say so.
target_link_libraries(PkgConfig::httplib INTERFACE OpenSSL::Crypto)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

# The stores run etcd 3.4. The Makefile unpacks it, and the programs look for it beside themselves.
find_program(ETCD etcd HINTS ${PROJECT_SOURCE_DIR}/build/etcd-package/usr/bin)
if(ETCD)
  file(CREATE_LINK ${ETCD} ${PROJECT_BINARY_DIR}/etcd SYMBOLIC)
else()
  message(WARNING "etcd is missing, and `layercast run` needs it: build with `make`")
endif()
