layercast_part(base USES fmt::fmt Threads::Threads)
